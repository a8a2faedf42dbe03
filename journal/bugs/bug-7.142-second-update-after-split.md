# 7.142 After a split, a box had two acknowledged updates for one base version

- **Found by:** the tester of the fixes of merged members, a model, by comparing the documents with the released promises.
- **How it shows:** a box uploads a merged update without samples of one member. After the split it trains that member on the same base version, and the manifest lists both updates. The first has no weight in the head or the minimum, but both count in the trunk: with real agents, three such boxes each got 2/7 of it, and the fourth 1/7.
- **Cause:** the first fix of [7.93](bug-7.93-split-member-never-trains.md) leased such a box again. Once the empty update is acknowledged, something must give: its receipt holds for the member, the box has one update for each task and base version, and the member needs boxes with samples.
- **Fix:** the second lease is gone, and `core/updates/empty.py` decides before the receipt. It rejects an update without samples of a member unless the round's boxes, and the online ones whose last update had samples, reach the member's minimum. A rejected box waits until they do or the job splits, and then trains again. `tests/deterministic/invariants.py` is strict again, and also forbids two updates of a box for one base version. The random command sequences now have empty members.
- **Rejected:** leaving the empty update out of the member's round breaks the receipt, and a gateway's sum cannot be divided. Trusting every box that has not reported yet would let a member without any samples use up all but `min_updates` of its boxes.
- **Cost:** a box without samples of a member may train twice in the first round, and after a change of `config`. If a member loses for good the boxes that had its samples, an empty box whose update was acknowledged cannot replace them in that round: it takes another box, or a lower `min_updates`.
- **Tests:** `tests/core/test_members.py::test_version_lists_one_update_of_a_box_that_gains_samples_after_the_split`, which failed before, and its neighbours. With four real agents and a gateway, each box now has 1/4 of the trunk.
- **No bug:** seed 196 of the command sequences has two updates of a box with one staleness. A restore joined a private task's two rounds, which it never publishes, and the base versions differ. The invariant allows such a task two.
