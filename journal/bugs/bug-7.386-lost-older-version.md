# 7.386: a lost older version keeps backups incomplete after a recovery

- **Symptom:** Two of three disks were lost, and every stalled task was recovered. Two tasks still retained a lost version 0. `lomara backup` exited with status 1 after five minutes, and `lomara status` still advised a recovery.
- **Cause:** A recovery discards only what the next version needs.
- **Open:** Discarding the others too would delete a pinned or best version whose node may return, so the command must list them first.
