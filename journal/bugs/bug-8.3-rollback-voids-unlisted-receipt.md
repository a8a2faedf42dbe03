# 8.3: a rollback voided receipts that it did not list

- **Found by** the followups tester, a model.
- **Symptom.** With cells, `task recover` reported no lost lease, and discarded updates that had just got their receipts.
- **Cause.** The root listed the loss from the cells' last reports. A stalled job gets no new lease, but its running leases were still acknowledged until the rollback arrived.
- **Fix.** The action first commits `RevokeTraining`, and runs again once every cell has reported the revision after it. That report is final while the job stays stalled. The preview also refuses while a cell has no link. Revoking at the stall itself was rejected: most stalls end when a node returns, and their leases are still useful.
- **Tests.** `test_lagging_cells.py::test_rollback_lists_every_receipt_that_it_discards` and the five after it.
- **Cost.** One more round trip to the cells. A rollback that then fails has still revoked the leases. At cluster version 4 it instead waits until no cell has a running or a stopped lease, so for an offline box until its lease expires. The first fix omitted the stopped ones, whose boxes can return with an update.
- **Of the same kind.** A recovery of only earlier versions counted only the root's pending updates as kept. It now adds the cells' last reports, which gain one field for a box's further updates. A cell of 0.5.0 reports one update for each box.
