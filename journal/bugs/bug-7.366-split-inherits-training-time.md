# 7.366 After a split, a member with short leases missed its share

**Finder.** The core tester, a model.

**How it showed.** On a real cluster at `time_scale = 12`, a task with `train_seconds = 20` and `round_seconds = 30` was split
from one with 200 and 300. It got about 0.3 of its entitlement for three minutes, although slots were idle, and 0.83 in its first
window. Beside an equal member it got 1.03.

**Cause.** `SchedulingObserver._inherit` gave each group the merged job's estimate of the training time, which is the slowest
member's. No lease of the short task seemed to meet its deadline, so it got only those that a late round needs.

**Fix.** A group's estimate is scaled by its `train_seconds` over the merged job's. A lease from before the split is
planned and measured as one of the slowest group, also after a snapshot is loaded, so that its report does not raise the short
group's estimate again. Families with equal `train_seconds` are scheduled as before.

**Test.** `tests/scheduling/test_family_shares.py::test_member_with_short_leases_keeps_its_share_after_a_split`.

**Follow-up.** Another tester, a model, added dropouts and killed the leader 20 s after the split, on a real cluster at `time_scale = 8`.
The short task got at least 1.01 in every window.
