# 16.70 With cells, a drained node took a cell's leadership back

- **Found by:** the operator's tester, a model, on real processes, from an earlier lead.
- **Symptom:** A minute after `cluster drain`, two needless elections had made the drained node a cell's leader again.
- **Cause:** The spreading of leaders counted a draining follower as a target. Both other nodes resigned, and their delays then exceeded that of the draining one.
- **Fix:** The spreading omits draining nodes.
- **Test:** `cells/test_handover.py::test_leader_yields_no_cell_to_spread_the_load_over_a_draining_node`. It needs the new parameter, so only the script was seen failing.
- **Cost:** None. A draining node still resigns only once, so it can lead if both others resign for other reasons.
