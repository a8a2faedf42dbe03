# 7.126: a removal from an outdated cluster directory left the node's certificate valid

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** After `cluster remove` from a copy that predated `certificate reissue`, a supervisor still accepted the node.
- **Cause.** Only the directory that issued a certificate recorded its serial.
- **Fix.** Each node also stores its serial in etcd, and a removal or a replacement revokes those too. So do
  `cluster add`, `replace` and, if it reaches a quorum, `certificate reissue`.
- **What that left open.** An outdated copy missed a certificate that was reissued without a quorum or before the last restore,
  until a node ran with it. etcd's revocation list matches only serials, so the key cannot be revoked instead.
- **Tests.** `tests/deployment/test_outdated_directory.py`: `test_removal_revokes_a_certificate_that_the_copy_lacks`, and
  `test_removal_revokes_a_reissued_certificate_that_no_node_has_used`. Also `test_serial_blocks.py`.
- **Cost.** One etcd key for each certificate, which the node's poll of the node list also reads.
- **Second fix.** The certificates of one key take their serials from one aligned block of 16, and a removal revokes the block of
  each serial that it knows. A random serial of an earlier release also lies in a block, so nothing is migrated.
- **Rejected by reasoning.** One serial for each key: X.509 requires unique ones, and the manual promises a new one. An unbounded
  counter cannot be revoked in advance. Refusing unlisted names protects Lomara's ports but not etcd's. A new node CA at each
  removal would have to reach every box.
- **Its cost.** A serial repeats after 16 reissues, or if two copies of the directory reissue the same certificate. The node list
  has 16 serials for each removed key.
- **Limit.** A certificate that an earlier release reissued has a random serial. It is known only once a node has run with it.
