# 16.28: A pending drain ended on a cell's earlier inventories

- **Found by** a tester of the fixes, a model.
- **Symptom.** A node had silently lost files. The drain of another failed as pending while two leaders' link was cut for 2 s. The status then showed it as complete, with one copy of 9 sums on the other nodes.
- **Cause.** Since the fix of [11.21](bug-11.21-drain-and-best-model-need-every-cell.md), the cells expired their inventories only after a successful request. A cell that committed the drain later kept listings of up to 30 s before it.
- **Fix.** Each leader expires its inventories when its state has a further draining node. The request still does so too, for a repeated drain and for a leader of 0.5.0.
- **Tests.** `leadership/test_inventories.py::test_drain_counts_only_the_copies_that_are_listed_after_it`, which failed before.
- **Cost.** Up to one more listing of each disk for each drain.
