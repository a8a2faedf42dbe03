# 7.142 After a split, a box can have two acknowledged updates for one base version (open)

- **Found by:** the tester of the fixes of merged members, a model, by comparing the documents with the released promises.
- **How it shows:** a box uploads a merged update without samples of one member. After the split it trains that member on the same base version, and the manifest lists both updates. The first has no weight in the head or the minimum, but both count in the trunk: with real agents, three such boxes each got 2/7 of it, and the fourth 1/7.
- **Cause:** the fix of [7.93](bug-7.93-split-member-never-trains.md). That bug stopped the task for good, so the fix stays. `tests/deterministic/invariants.py` allows the second update, and must be strict again once this is fixed.
- **What to try:** two released promises conflict here: a merged receipt holds for each of its tasks, and a box has one acknowledged update for each task and base version. Leaving the empty update out of the member's manifest breaks the first instead.
- **Test:** a strict expected failure, `tests/core/test_members.py::test_version_lists_one_update_of_a_box_that_gains_samples_after_the_split`.
