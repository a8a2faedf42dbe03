# 7.111 An early seal revoked a paused task's leases

- **Found by:** a developer, a model, while fixing [7.87](bug-7.87-pause-revokes-delayed-leases.md).
- **How it showed:** in the simulator, up to 17 of 31 running leases of a paused task with `target_updates` were revoked. A pause promises that they finish.
- **Cause:** its rounds waited only when the share needed it.
- **Fix:** a paused task's rounds always wait.
- **Test:** `tests/scheduling/test_share.py`: `test_early_seal_waits_for_the_leases_of_a_paused_task`, which failed first. One test of the size of rounds now stops counting at the workload's end, where the simulator pauses every task.
- **Cost:** the last round of a paused task can exceed `target_updates`: 24 updates in place of 7 in that run.
