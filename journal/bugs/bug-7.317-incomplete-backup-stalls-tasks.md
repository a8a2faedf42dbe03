# 7.317: tasks never published after the restore of an incomplete backup

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** After `restore --accept-missing-blobs`, a task without one pending sum and a task without its optimizer state had intact models, but published nothing. The only advice was to delete them.
- **Cause.** The rule of 7.261 applied only after a forced recovery.
- **Fix.** `RestoreBackup` applies it to the blobs of which the restore recorded no copy. Only this release's restore marks a state as restored, so earlier logs replay unchanged. Both tasks publish in the real run. As after a recovery, the round's other updates are discarded too, and a task without its latest model cannot continue.
- **Replaced** by `lomara task recover`, which also keeps the round's other updates: see [task-recovery.md](../task-recovery.md).
