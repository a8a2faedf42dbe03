# 7.158: a leader without followers wrote no snapshot

- **Found by** a tester, a model, by reading.
- **Symptom.** On real processes, the sole survivor of three coordinators had no snapshot after 200 s, so its log was
  never trimmed.
- **Cause.** The leader left snapshots to the followers in the node list, whether they ran or not.
- **Fix.** It reads the stored snapshot's index in each interval, and writes one if that has not changed for two
  rotations. The same run then had a snapshot.
- **Tests.** `api/test_snapshots.py`. Before the fix it failed only for the missing argument, so the evidence is the
  real run.
- **Cost.** One etcd read every 20 s. Such a leader stalls for one encoding every 140 s, or 220 s with five
  coordinators.
- **Follow-up.** With a leader that never writes one, both cases without a follower fail on their assertion.
