# 16.25: A move renumbered current leases into used IDs

- **Found by** a tester of the fixes, a model.
- **Symptom.** 0.5.0 restored a cluster, a new leader began an added cell, and a leader of 0.5.0 moved one site there. After the upgrade, a second site that moved there repeated its lease IDs from the first, and each was in two manifests (2 of 2 runs).
- **Cause.** The fix of [8.8](../histories.md#boxes-in-transit) renumbers every arriving box of another range from the cell's sequence floor. A leader of 0.5.0 had raised that floor into the source's range, which was still current.
- **Fix.** A leader renumbers only from a floor in its own history's range, and above the box's archived receipts in that range.
- **Tests.** `test_move_reuses_no_lease_id_after_a_leader_of_0_5_0_imported_a_site` and `test_renumbered_box_continues_after_its_archived_receipts`, which failed before.
- **Cost.** Such a cell renumbers no box until the next history, as in 0.5.0.
