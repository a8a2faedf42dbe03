# 8.2: A recovery from a majority reuses lease IDs

- **Found by** the maintenance tester, a model.
- **Symptom.** With one old disk among the survivors, new uploads got cached receipts and entered no round. A private task spent its budget again.
- **Cause.** That recovery resumed the log, and started no history.
- **Fix.** Every recovery that may lose a write takes the path of a minority's. A worker also forgets its cached answers at a new session. See [histories](../histories.md).
- **Tests.** `test_forced_recovery_of_a_majority_with_an_old_disk_starts_a_history`.
- **Cost.** Such a recovery now revokes running leases and finishes private tasks, also if nothing was lost. It has one voter until the other survivors have rejoined.
