# 7.223: a mistyped host in `cluster add` stopped every node

- **Found by** a follow-up tester, a model, on real processes.
- **Symptom.** After `cluster add e --coordinator --host x..test`, all nodes exited, and `cluster remove e` ended in a traceback.
- **Cause.** The pattern for hosts allows an empty or overlong label, for which Python's resolver raises `UnicodeError`, not `OSError`.
- **Fix.** `init`, `cluster add`, `cluster replace` and a gateway's policy refuse such a host. Stored node lists still open, and
  the clients of etcd and of the supervisors treat the host as unreachable.
- **Tests.** `tests/deployment/test_node_change_checks.py`: the two `test_malformed_host_*`.
- **Cost.** None.
- **Follow-up.** On real processes, three malformed hosts were refused. `127.1`, `127.0.0.01` and a long `::1` were added and removed, and no node exited.
