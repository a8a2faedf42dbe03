# 7.321: revoking a gateway as a user succeeded without an effect

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** After a gateway's first renewal, `revocation add user GATEWAY` printed `Revoked user`, although only the kind `box` revokes a gateway. A box's name was refused.
- **Cause.** `list_user_names` took every audited renewal for a user's.
- **Fix.** It omits the renewals of gateways.
- **Test.** `tests/deployment/test_restore_sequences.py`: `test_gateway_that_renewed_its_certificate_is_not_a_known_user`.
