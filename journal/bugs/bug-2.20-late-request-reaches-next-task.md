# 2.20 A delayed request reached the next task of its name

Fixed. Found by the history tester and the replay tester, both models.

**How it showed.** A `cancel` or `split` that a partition, a paused follower or a proxy had delayed changed a task that was
submitted after the first one's deletion. A late `push_bundle` brought back a deleted bundle.

**Cause.** A follower sent the request's age, which omitted every later delay and every delay before the follower. Only
the task in the path was checked, and `push_bundle` had neither a request ID nor an age.

**Fix.** A request carries the cluster time of its start, which no delay changes. The SDK reads it from `/readyz` before
an action's first attempt and sends it as `Lomara-Start-Time`. For other clients the coordinator converts the arrival time
with the leader's clock before it forwards anything. The leader refuses the action if any task or bundle that it names was
deleted since then.

**Failed attempt.** `/readyz` first returned the time of its answer. If that read itself waited in a paused follower, the
action began after the deletion, and two tests of `tests/deployment/test_identity.py` failed. It now returns the time at
which the SDK's call began.

**Rejected.** The follower's last applied cluster time needs no round trip, but it lags by up to 0.2 s. It would refuse
a submission that follows a deletion at once, which is bug 2.22.

**What cannot be seen.** Without the header, a request that a proxy delayed has the same bytes as one that was just sent.
That applies to clients of earlier releases too.

**Tests.** `tests/api/test_late_requests.py`: `test_delayed_action_does_not_reach_the_next_task` (six actions, both hops)
and `test_late_push_does_not_undo_the_deletion_of_a_bundle`. They fail at 92ef98a. None of the testers' four cases shows
on real processes now.

**Cost.** One more read for each action of the SDK, and at least one more message to the leader for other clients' actions.
During a rolling upgrade, a leader of the earlier release does not check the age of an upgraded follower's requests.
