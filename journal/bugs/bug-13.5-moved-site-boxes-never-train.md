# 13.5: A moved site's boxes never train again after `task recover`

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** After a move and `task recover`, the site's boxes never train again.
- **Cause.** `rebuild_round` cleared the contributors of the cell that held the update, while the move had copied them to another.
- **Fix.** A move takes the contributors out of the source, which remembers their site. When it discards one's update, `ContributorsReleased` follows the site through the root. A list in the root's `Reopening` would miss a site that is in transit, and a broadcast could free a box twice.
- **Tests.** `cells/test_cluster_wide_rules.py::test_box_whose_update_a_recovery_discarded_may_train_again` and the two tests after it, and `cells/test_comparison.py`.
- **Cost.** One message and one field of a job. It waits for cluster version 5.
