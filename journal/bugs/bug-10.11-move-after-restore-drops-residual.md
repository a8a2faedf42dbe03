# 10.11: After a restore, a move drops the residuals

- **Found by** the followups tester, a model.
- **Symptom.** A moved box's next version lacked its rounding residual.
- **Cause.** A residual's name has the history's ID, and each cell drew its own.
- **Fix.** All cells compute the same ID, also those that are added later. See [histories](../histories.md). A history that 0.5.0 began keeps its IDs, so from cluster version 5 a moved site takes along the ID in its residuals' names.
  Giving every cell the root's ID at the upgrade would have dropped all other cells' residuals once.
- **Tests.** `test_log_of_an_added_cell_begins_in_the_history_of_the_root`, `test_history_id_depends_on_the_cluster_and_the_number`, `test_forced_recovery_continues_every_cell`, `test_site_keeps_the_name_of_its_residuals_until_the_next_history`.
- **Cost.** One more read of etcd when another cell than the root loads its log, and one field in the state and one message for each move. A site that is between two cells when a history starts keeps its residuals, which belong to lost updates: one rounding step, as large as the error of dropping them.
