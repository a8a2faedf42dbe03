# 13.5: A moved site's boxes never train again after `task recover`

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** After a move and `task recover`, the site's boxes never train again.
- **Cause.** `rebuild_round` clears one cell's contributors.
- **Fix.** None has been tried. It is open.
- **Tests.** `cells/test_known_stalls.py::test_box_whose_update_a_recovery_discarded_may_train_again`, as a strict xfail.
