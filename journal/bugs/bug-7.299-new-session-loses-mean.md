# 7.299 A gateway's pause of a few seconds lost a mean of evaluations

- **Found by:** a model, as a lead. A new tester of the core, a model, confirmed it.
- **Symptom:** A real gateway with `min_sum_size = 2` was paused for about 5 s, during which its pool became due. The version had no evaluation 90 s later.
- **Cause:** The worker read the due list from its old link, emptied the pool and queued the mean. Its new session then dropped the queue.
- **Fix:** The worker keeps a mean while its boxes are due, and repeats it unchanged if the first due list of a new session still has them all.
- **Tests:** `test_mean_that_becomes_due_during_a_pause_is_reported_in_the_next_session` in `tests/gateway/test_held_evaluations.py`, on real processes, failed first. `test_evaluation_forwarding.py` has the cases without a repetition.
- **Limit:** The mean is only in memory. It is also dropped if its pool stops being due meanwhile, as after another box's lease through a second gateway.
- **Follow-up:** A new tester, a model, ran real agents through 37 pauses of two gateways and 7 node restarts. Of 406 reported means, 8 were identical repetitions. No evaluation was in two different means or counted twice. `test_uncommitted_mean_is_repeated_when_its_pool_is_due_again` shows the limit as an expected failure. No fix was attempted: a mean that is kept longer can leave after another mean of some of its boxes' repeated evaluations, and their difference can reveal a box.
