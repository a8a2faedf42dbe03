# 11.2 A replacement in another cell evaluated only the last version

- **Found by:** the study tester, a model.
- **Symptom:** After the only member died, the waiting versions were never evaluated, and `best` had loss 0.8 instead of 0.1.
- **Cause:** Each cell kept its own list of open versions, and closed them when its quota was 0.
- **Fix:** Only the root opens and closes versions. It also waits while the panel has fewer members than before, which covers a site in transit. See [the design](../evaluation-record.md).
- **Test:** `tests/cells/test_panels.py:test_replacement_in_another_cell_evaluates_the_backlog`.
- **Cost:** It waits for cluster version 5. A new message from the cells, `PanelReviewed`.
