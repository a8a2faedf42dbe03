# 7.383: a delayed backup overwrote a complete one

- **Found by** the follow-up tester of [7.377](bug-7.377-repeated-backup-refused.md), a model, on real processes. No release has it in this form.
- **Symptom.** While a backup waited for a paused cluster, a backup of another cluster completed in the same directory. The first then deleted its blob and replaced its snapshot, and both exited with 0 (2 of 2 times). 92ef98a refused the second.
- **Cause.** The early `blobs/`, which the fix of 7.377 postponed, had also reserved the directory.
- **Fix.** After the first snapshot, `blobs/` is created exclusively. In the real rerun, the delayed backup was refused and the complete one was unchanged.
- **Test.** `tests/deployment/test_backup.py`: `test_delayed_backup_keeps_another_that_has_filled_its_directory`, which failed first.
- **Follow-up:** A new tester, a model, started three backups into one directory while a real cluster was paused. One succeeded and two were refused. Its restore had all eight tasks and their latest models.
