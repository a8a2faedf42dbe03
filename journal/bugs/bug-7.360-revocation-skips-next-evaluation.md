# 7.360 A change of a task left its version without evaluations (partly open)

- **Found by:** the follow-up tester of 7.354, a model, on real processes. 92ef98a has it too.
- **Symptom:** A change of `config` or `max_update_norm`, or a cancellation and a resumption, came while both boxes evaluated version 0. That version ended with no evaluation in each case, and with two in the control.
- **Cause:** After a lease that ends inside `evaluate`, a box skips the next lease's evaluation, in case it hangs ([K16](bug-K16-hanging-evaluate.md)). It has then trained that version, and gets no further lease of it.
- **Fix:** The box skips it only if the `config` is the same. In the real rerun, that case has both evaluations.
- **Cost:** After a change of `config`, a hanging `evaluate` delays one more lease.
- **Open:** The other two cases. A Revoke has no cause, so the box cannot tell them from an `abort_seconds` that ends a hang.
- **Test:** `test_lease_after_a_change_of_the_task_evaluates` in `tests/agent/test_failures.py`. Its first case failed first, and its second is an expected failure.
- **Follow-up (a new tester, a model):** On real processes, the change of `config` kept both evaluations, and the other two cases still had none.
- **Failed attempt:** A build skipped only after two unfinished evaluations in a row. The expected failure passed, but a hang then cost a second lease, and `test_lease_after_a_hung_evaluation_trains` timed out. Both tests send the same messages. A cause in the Revoke was not built.
- **Second follow-up:** A new tester, a model, saw the open case after a site's pause or withdrawal too. After 16 pauses, 7 of 31 versions lacked all three evaluations of the site, whose boxes had skipped them.
