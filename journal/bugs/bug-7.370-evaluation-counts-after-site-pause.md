# 7.370 A repeated evaluation counted after its site's pause or withdrawal (partly open)

- **Found by:** the follow-up tester of the acknowledged evaluations of [7.298](bug-7.298-node-stop-loses-evaluations.md), a model.
- **Symptom:** A real agent sent an evaluation to a paused worker, which was then killed. Its site paused or withdrew, in one case before `evaluate` returned. The agent repeated the evaluation, it counted, and the task finished. Before the acknowledgement existed, both pause cases had no repetition and no result.
- **Cause:** The repetition precedes the Hello, so the box has not yet learned of the revoked lease. A site's rule rejected the lease's update but left `lease.evaluate` set.
- **Fix:** From log format 3, a rule that revokes a lease cancels its evaluation, as [7.339](bug-7.339-revoked-box-evaluation-counts.md) does. The three real cases then had no result, and the case without a rule kept its own.
- **Test:** `test_evaluation_does_not_count_after_its_site_forbids_it` in `tests/core/test_revocations.py`, which failed first.
- **Cost:** With `min_sum_size`, an evaluation that a gateway already held is dropped too, if its lease was still running.
- **Still open:** The box still transmits the repetition, and the leader ignores it. Only the leader knows the site's rules, so a fix needs a change of the worker protocol. None was attempted. `test_box_of_a_paused_site_gets_no_evaluation_scope` in `tests/aggregator/test_stop.py` is expected to fail.
- **Follow-up:** A new tester, a model, repeatedly paused and withdrew a site with `min_sum_size = 2` and real agents, also during uploads, with two gateways and with a merged job. No evaluation counted twice or alone, and the box's next lease replaced a cancelled one, except in [7.382](bug-7.382-site-pause-drops-last-evaluation.md).
