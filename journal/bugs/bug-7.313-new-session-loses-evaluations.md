# 7.313 A worker's pause of a few seconds lost its boxes' evaluations

- **Found by:** the follow-up tester of [7.299](bug-7.299-new-session-loses-mean.md), a model.
- **Symptom:** Two boxes sent evaluations to a real gateway without `min_sum_size`, which was paused until its session ended. The version had none, and the task reported `evaluate.no_evaluation`. Without the pause both counted. A paused leader or follower lost its box's evaluation too.
- **Cause:** A new session dropped every uncommitted report, and no box sends an evaluation again. The fix of 7.299 covered only pooled means.
- **Fix:** The link repeats uncommitted evaluations in the next session. Every release's leader accepts one for each lease, and lease IDs are not reused. In the same real runs, each then counted once.
- **Tests:** `test_pause_keeps_an_evaluation_without_min_sum_size` in `tests/gateway/test_held_evaluations.py`, on real processes, and `tests/aggregator/test_link_sessions.py`. Both failed first.
- **Limit:** As in [7.298](bug-7.298-node-stop-loses-evaluations.md), an evaluation has no acknowledgement. It is lost if its lease ends through another worker first, or if the next session also ends before the commit. Unlimited repetition would let a refused report end every link of a gateway.
- **Real run after the fix:** With real agents, 16 pauses and 3 node restarts, no version counted more evaluations than it had boxes. The box of the gateway without `min_sum_size` still had an `evaluate.no_evaluation`, whose cause was not traced.
- **Follow-up:** A new tester, a model, traced such errors to [7.340](bug-7.340-reconnection-loses-evaluation.md), and found that this fix exposed [7.339](bug-7.339-revoked-box-evaluation-counts.md). On real processes no evaluation counted twice, for the next version or for a new task of the same name, including cases with a failover, a restore and nodes of the last release.
