# 7.247: on a later etcd, a rejoin took 83 s while a lost coordinator had no DNS record

- **Found by** a follow-up tester, a model, with real supervisors and etcd 3.5.30.
- **Symptom.** One of five coordinators was lost, and its name did not resolve. Another restarted, and voted after 83 s.
- **Cause.** The fix of 7.195 applied only before etcd 3.4.22. A later etcd resolves each pair of unequal peer URLs that it
  compares, and retries the lost name for 30 s. The supervisor stopped the learner after 15 s and after 30 s.
- **Fix.** The supervisor writes the empty log for every release. The bootstrap code of 3.6.4 was read, but not run.
- **Tests.** `tests/consensus/test_hosts.py`: `test_learner_gets_its_ids_from_a_log_if_a_host_does_not_resolve`, which failed first.
  The rejoin test now also runs in `make test-newest-etcd`, and takes 4 s there instead of 173 s. With the empty log forced for
  every join, the supervisor, outage and membership lock tests passed on 3.4.16 and 3.5.30.
- **Cost.** One lookup for each member at each rejoin, now on every release.
- **Follow-up.** A new tester, a model, read it and reran `test_hosts.py` on etcd 3.5.30. No 3.6 was available.
