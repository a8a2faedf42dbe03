# 7.192: a node did not work after `listen_host` was set to its own IP address

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** The nodes had DNS names. After that edit of `node.toml`, a coordinator never voted again, and no log named the
  cause. With the edit on every node, no cluster formed.
- **Cause.** A node connected to its own processes at `listen_host`, which TLS refused unless the certificate named it.
- **Fix.** If the certificate lacks `listen_host`, the node uses the host at which the other nodes reach it.
- **Tests.** `tests/consensus/test_hosts.py`: `test_node_reaches_itself_at_a_host_of_its_certificate`.
- **Cost.** None. Behind a NAT that does not loop back, the node still needs a certificate from `cluster replace --listen`.
