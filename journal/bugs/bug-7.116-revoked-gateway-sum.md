# 7.116 A revoked gateway's sum in flight: not a bug

- **Found by:** a lead from reading the code, and refuted in the same way by the developer of the gateway fixes, a model.
- **Reason:** A node only stores a sum and signs a report. The sum counts once the gateway sends that report on its own link. `coordinator/links/handler.py` checks the gateway's name, site and serial against the leader's state for every frame, and applies the frame with no `await` between the two.
- **Test:** `tests/gateway/test_rights.py:test_box_of_another_site_and_a_revoked_gateway_are_refused` shows that the open link ends and a new one is refused.
