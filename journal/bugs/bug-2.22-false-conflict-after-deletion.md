# 2.22 A submission after a deletion was refused as if it had preceded it

Fixed from reading; not reproduced on real processes. Seen once by a tester, a model, while a node was killed.

**Cause.** Two estimates could make a request look older than it was. A coordinator whose event loop had stalled for
over 1 s dated every request to the start of the stall. And the leader subtracted real seconds from cluster time, which
falls behind at a failover.

**Fix.** The SDK states its start exactly (see 2.20), so neither estimate applies to it. For other clients the start is
an interval. A deletion after its end gives `conflict`. A deletion inside it gives `unavailable`, which is not recorded: a
caller that still waits retries and succeeds, and one that gave up causes nothing.

**Tests.** `tests/api/test_late_requests.py`: `test_request_that_may_have_followed_a_deletion_can_be_retried`, and the
last step of `test_delayed_action_does_not_reach_the_next_task`.

**Without the fix.** The first test gets `conflict` for `unavailable` without the interval. If the SDK omits its start,
that file still passes, and `client/test_failover.py::test_retries_repeat_the_whole_request_with_one_idempotency_key`
fails.
