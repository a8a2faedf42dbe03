# 16.100 Vanished boxes kept their spool reservations until no tenant got a lease

- **Found by:** the tester of limits, a model, on real nodes with mock boxes.
- **Symptom:** The spools held 27 updates, and one tenant's boxes vanished in a tenth of their leases. Another tenant's receipts in each 15 s fell from 15 to 4, and in a second run to 0, beside 383 idle boxes.
- **Cause:** A lease reserves spool until its update is decided. That of an offline box is open until it is stale, here for 540 s, and its replacement can vanish too.
- **Fix:** While jobs wait for credits and a pool's spool is 90% reserved, the leader revokes the training leases of its offline boxes, longest absence first. A box keeps its lease for `train_seconds`, and for 15 to 60 s. An update that has been uploaded is kept. This needs cluster version 5.
- **Rejected:** Counting those bytes as free would overfill the spool when boxes return together. Expiring the lease would free its capacity while the box may still train.
- **Tests:** `leadership/test_offline_leases.py`.
- **Real run:** The other tenant had 10 and 20 receipts in turn through 44 dropouts, as in the control.
- **Cost:** While spool is short, a box that returns after that time has lost its lease. Until then its bytes count against all jobs.
