# 7.260 A gateway did not start while its disk was full

- **Found by:** the tester of 7.198 and 7.220, a model, on real processes. 92ef98a has the same code.
- **Symptom:** A gateway that was restarted on a full file system exited with a traceback, and so did not return once space was free.
- **Cause:** Each start replaced its effective policy and the boxes' CA, although neither had changed.
- **Fix:** Both are written only if they differ.
- **Test:** `tests/gateway/test_egress_failure.py::test_gateway_restarts_on_a_full_disk`, which failed first. In the real run the gateway now restarts and serves its boxes.
- **Limit:** A start with a changed policy still needs space.
- **Follow-up (a new tester, a model):** Read the change, and reran its test after [7.275](bug-7.275-crash-loses-held-evaluations.md), whose files a start only reads.
- **Real follow-up (a new tester, a model):** With a file size limit of 0, a gateway restarted with held updates and evaluations, which all counted once the limit was lifted. With three workers, two of three runs published nothing within 100 and 200 s. The one inspected had the wait that 7.277 describes.
