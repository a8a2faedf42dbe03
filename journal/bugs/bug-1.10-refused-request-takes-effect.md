# 1.10 A refused deletion took effect later

Fixed. Found by the tasks tester, a model.

**How it showed.** `delete_task` timed out on a paused follower, and its retry got `conflict` because the task was
running. The task finished, the follower resumed, and the first attempt deleted the task with its pinned version.

**Cause.** Only a success stored the request's ID, in its audit entry. Each attempt of a refused request was judged anew.

**Fix.** The leader commits each final refusal (`RecordRefusal`) before it answers, and later attempts get that answer.
The last 10,000 are kept apart from the audit log, so refusals cannot displace it. A refusal by the state machine first
waits for a commit, during which another attempt can succeed; the leader then returns that success instead.

A revoked caller is refused by its own coordinator, before the leader sees the request's ID. So the leader also refuses
a request that began before a reinstatement of its caller.

**Tests.** `tests/api/test_late_requests.py`: `test_refused_request_stays_refused_under_the_next_leader` and
`test_request_from_before_a_revocation_has_no_effect_after_it_ends`. Both fail at 92ef98a. The tester's script no longer
shows the bug on real processes.

**Cost.** One command in log format 3, and up to one more commit for a refusal. A client that reuses one
`Idempotency-Key` after a refusal gets that refusal again, with its message cut to 400 characters.
