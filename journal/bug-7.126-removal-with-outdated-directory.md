# 7.126: a removal from an outdated cluster directory left the node's certificate valid

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** After `cluster remove` from a copy that predated `certificate reissue`, a supervisor still accepted the node.
- **Cause.** Only the directory that issued a certificate recorded its serial.
- **Fix.** Each node also stores its serial in etcd, and a removal or a replacement revokes those too. So do
  `cluster add`, `replace` and, if it reaches a quorum, `certificate reissue`.
- **Open.** An outdated copy misses a certificate that was reissued without a quorum, by an earlier release or before the last
  restore, until a node runs with it. etcd's revocation list matches only serials, so the key cannot be revoked instead. Keeping
  the serial would fix it, but X.509 requires unique ones, and the manual promises a new one.
- **Tests.** `tests/deployment/test_outdated_directory.py`: `test_removal_revokes_a_certificate_that_the_copy_lacks`, and
  `test_removal_revokes_a_reissued_certificate_that_no_node_has_used`, whose offline case is expected to fail.
- **Cost.** One etcd key for each certificate, which the node's poll of the node list also reads.
- **Further attempts, rejected by reasoning.** The outdated copy and the cluster have no data that depends on a random serial which
  was drawn offline, so no list of serials can have it. Serials derived from the key and a counter could be revoked in advance, but
  two copies would issue the same one, the count has no bound, and an earlier release's stay unknown. Refusing unlisted names
  protects Lomara's ports but not etcd's, which have the whole state. That leaves a new node CA at each removal.
