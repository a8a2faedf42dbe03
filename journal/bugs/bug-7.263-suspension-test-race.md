# 7.263 The failover test of suspended leases failed on a busy machine

- **Found by:** the lead, a model, in a run of the whole suite on overloaded cores. It then failed in two of three runs.
- **Symptom:** No lease was suspended before the leader was killed at 90 s.
- **Cause:** The test was wrong. If its second task is submitted 0.15 real seconds after the first, the first is paced over its round, and the third finds idle slots. The first suspension then comes at about 94 s. The simulator gives the same leases before and after this round's latest scheduler changes.
- **Fix:** The test kills the leader once it sees two suspended leases, from 90 s on. Its tasks, seed and assertions are unchanged. It passed eight runs of eight under the same load, with kills at 94 to 106 s.
- **Test:** `tests/leadership/test_cluster_suspension.py`.
