# 7.195: no coordinator rejoins while a lost coordinator has no DNS record

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** One of five coordinators was lost, and its name no longer resolved. Another restarted, discarded its etcd data and
  never voted. etcd 3.4.16 panicked with a hosts file alone, and exited after 30 s with NXDOMAIN.
- **Cause.** A joining member resolves every member's peer URL, and every restart is a join. etcd 3.4.22 and 3.5.6 compare
  equal URLs without the resolver (etcd pull request 13224). They still wait for the name (7.247).
- **Fix.** The supervisor resolves every member's host, for at most 1 s. If one fails, it writes the empty
  write-ahead log that etcd would create, with the member and cluster IDs. etcd then restarts instead of joining, which resolves
  nothing, and answers the leader at the URL in its requests (`addRemoteFromRequest`). A cold start's empty members do the same.
- **Rejected.** A first fix kept the disk and named the host, but the member did not vote. A placeholder URL for the lost member
  would break cold starts, which match members by URL.
- **Tests.** `tests/consensus/test_hosts.py`: `test_member_rejoins_while_a_lost_host_does_not_resolve`, which fails without the fix.
- **Cost.** One lookup for each member at each rejoin.
