# 7.195: no coordinator rejoins while a lost coordinator has no DNS record (open in part)

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** One of five coordinators was lost, and its name no longer resolved. Another restarted, discarded its etcd data and
  never voted. etcd 3.4.16 panicked with a hosts file alone, and exited after 30 s with NXDOMAIN.
- **Cause.** A joining member resolves every member's peer URL, and every restart is a join. etcd 3.4.22 and 3.5.6 compare
  equal URLs without the resolver (etcd pull request 13224). No run with those was made.
- **Fix.** In part. With an earlier etcd, the supervisor first resolves the voters' hosts. If one fails, it keeps its disk and its
  member, which a cold start may need, and its advice names the host and the remedies. It still does not vote until then.
  Giving the lost member a placeholder URL would let it join, but was not tried: cold starts match members by that URL.
  A replaced node's former host is not checked, or two successors would wait for each other.
- **Tests.** `tests/consensus/test_hosts.py`: `test_member_keeps_its_disk_until_a_lost_host_resolves`, and
  `test_member_rejoins_while_a_lost_host_does_not_resolve`, which is expected to fail.
- **Cost.** One lookup for each coordinator at each rejoin.
