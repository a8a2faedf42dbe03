# 7.126: a removal from an outdated cluster directory left the node's certificate valid

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** After `cluster remove` from a copy that predated `certificate reissue`, a supervisor still accepted the node.
- **Cause.** Only the directory that issued a certificate recorded its serial.
- **Fix.** Each node also stores its serial in etcd, and a removal or a replacement revokes those too. An outdated copy
  still misses a certificate with which no node has run since the upgrade or the last restore.
- **Tests.** `tests/deployment/test_outdated_directory.py`: `test_removal_revokes_a_certificate_that_the_copy_lacks`.
- **Cost.** One etcd key for each certificate, which the node's poll of the node list also reads.
