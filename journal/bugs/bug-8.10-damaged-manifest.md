# 8.10: One damaged manifest blocks all backups

- **Found by** the reports tester, a model.
- **Symptom.** A truncated old manifest broke `list`, `verify`, `prune` and `restore`.
- **Cause.** Each command loaded all manifests, and stopped at the first error.
- **Fix.** `list` warns of it. Without `--name`, the others fail only if it is the latest. `prune` deletes it once enough intact backups of every cluster follow it, and refuses until then, since its blobs are unknown. A manifest of a later format is never deleted.
- **Tests.** `test_damaged_manifest_affects_only_its_backup_and_a_prune_that_would_keep_it`, `test_backup_of_a_later_release_is_never_pruned`.
- **Cost.** None.
