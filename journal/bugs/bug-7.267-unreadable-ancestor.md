# 7.267: a backup failed at its end below a directory without read permission

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** `lomara backup /home/olga/monday`, where `/home` can only be entered, downloaded everything and then failed with `Permission denied`.
- **Cause.** `BlobStore` opens two ancestors to fsync them.
- **Fix.** It skips an ancestor that it may not read.
- **Tests.** `tests/storage/test_unreadable_ancestor.py`.
- **Cost.** A new entry in such an ancestor is not fsynced.
- **Follow-up.** Ran the case again on real processes, and read the other directory syncs. Nothing found.
