# 7.386: a lost older version keeps backups incomplete after a recovery

- **Symptom:** Two of three disks were lost, and every stalled task was recovered. Two tasks still retained a lost version 0. `lomara backup` exited with status 1 after five minutes, and `lomara status` still advised a recovery.
- **Cause:** A recovery discards only what the next version needs.
- **Fix:** It also discards unreadable earlier models and manifests, and a finished task's optimizer state and sums, also if the task is not stalled. The preview lists them and warns of a pinned or best version, whose node may return. `lomara status` names the tasks.
- **Tests:** Five in `tests/core/test_recovery.py`, which failed first, and a backup on real nodes in `tests/deployment/test_task_recovery.py`.
