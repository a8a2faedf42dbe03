# 16.50 A node that was drained never led its large cells again

- **Found by:** the tester of the cells, a model, by reading the standby's code. It repeats on real processes with 5,050 boxes in a cell.
- **Symptom:** After `cluster drain` and `--undo`, the node stayed a passive follower of each cell with 5,000 boxes or more, and the other nodes kept all leaders and standbys.
  The same followed any resignation without a restart. No release has the bug.
- **Cause:** A passive follower has no state, so it kept the rank of a draining node. A follower that has resigned ranks last until further elections.
  Neither loads, and a leader yielded a cell only when its preferred coordinator was at the log's head.
- **Fix:** A follower without a current replica takes the draining nodes from the standby's report. A handover does not wait for a follower that ranks last only for its resignation.
  As in a small cell, the leadership then returns through the other followers.
- **Test:** `test_passive_follower_becomes_the_standby_again_after_its_drain_is_undone` in `tests/deterministic/test_standby.py`, and
  `test_leader_yields_to_a_coordinator_that_is_passive_only_for_its_resignation` in `tests/cells/test_handover.py`.
- **Cost:** None.
