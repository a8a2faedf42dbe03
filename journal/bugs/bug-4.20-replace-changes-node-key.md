# 4.20: renewing certificates stopped a node after a change of its worker count

- **Found by** the operations tester, a model.
- **Symptom.** The renewed `identity.crt` did not match the key on the machine.
- **Cause.** `cluster replace` made a new key, which that procedure does not copy.
- **Fix.** A node keeps its key unless its certificate is revoked. `certificate reissue` refuses a revoked node
  certificate.
- **Tests.** `tests/deployment/test_restore_sequences.py`:
  `test_node_keeps_its_key_until_its_certificate_is_revoked`.
- **Cost.** None.
