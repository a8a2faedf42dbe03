# 12.11: A repeated upload exceeded a fixed slice

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** It used 32 Mbps of a declared 2.
- **Cause.** A repetition has no slice, and took the idle uplink for every task.
- **Fix.** A task that declares `uplink_mbps` repeats at that rate.
- **Tests.** `agent/test_policy_limits.py`, whose cases failed before.
- **Cost.** Such a repetition takes as long as the first upload, and can miss its deadline.
