# 7.273 A synchronous round was extended for slots that other jobs took at once

- **Found by:** the follow-up tester of the scheduler, a model, in the regression of [K2](bug-K2-synchronous-share.md). No release has it.
- **Symptom:** `all-synchronous` gave 0.479 on seed 102, simulated, against 0.747 at `92ef98a`.
- **Cause:** delays are planned before the decisions when many boxes have changed, so every free slot counted as idle. The task with the longest leases extended its first round to 435 s at once, for slow boxes that other jobs would have used. It was then out of phase with the other rounds of 300 s, whose leases held its boxes whenever it could start its own.
- **Fix:** `_must_await_decisions`. While such a job can still start leases in time, only the slots that a decision has left free count.
- **Test:** `test_synchronous_consortium_keeps_its_earlier_share` in `tests/scheduling/test_synchronous_share.py`, which was a strict expected failure.
- **Result:** seed 102 gives 0.835. The mean of seeds 100 to 110 rose from 0.691 to 0.776, and that of 102 to 108 is 0.800, against 0.739 at `92ef98a`. Of 90 small mixed workloads, the same 29 pass.
- **Real run:** one run of seed 102 for 1,000 s, on overloaded cores with a leader kill, gave only **0.620**. Another task with long leases extended its first round to 503 s. No other promise broke. There is no real run without the fix to compare with.
- **Cost:** ten of the eleven seeds rose, but **seed 110 fell from 0.65 to 0.52**. There the second round is extended by 69 s, with the same effect. It is a strict expected failure in `test_known_misses.py`.
- **Follow-up:** a second tester ran all scheduling and deterministic tests. 16 plain and 12 generated workloads have the same shares before and after.

## Designs that failed

`all-synchronous` had a mean of 0.685 on seeds 100 to 105.

| Design | Result |
| --- | --- |
| The fix for every contended job | One mixed workload fell from 0.906 to 0.79. |
| The fix without requiring a peer with equal rounds | One fell from 0.904 to 0.870. |
| No reward for separating seals beside rounds shorter than the job's leases | Mean 0.713, and 0.45 on seed 105. |
| Keeping a slot idle against any lease that ends after the job's last start | 0.66 on seed 102, and one workload fell from 0.906 to 0.889. |
| The same only for a job that is far behind, also reserving its uplink | Mean 0.755. With the fix, 0.814 in place of 0.805, but seeds 106 to 110 fell from a mean of 0.741 to 0.738, with 0.57 on seed 110. |
| That, and no reward beside any other `round_seconds` | Mean 0.790, but one mixed workload fell from 0.904 to 0.888, and the worst from 0.82 to 0.66. |
