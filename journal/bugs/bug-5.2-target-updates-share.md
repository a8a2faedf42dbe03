# 5.2 A task with target_updates got half of its share

- **Found by:** the history tester, a model.
- **How it showed:** a task with `target_updates = 5` that was owed 30 slots got 0.48.
- **Cause:** only `(max_staleness + 1) * target_updates` concurrent leases can end before early seals make them stale. The rest were revoked, and revoked time does not count.
- **Fix:** `scheduling/delays.py:_compute_wait_time` holds the seal with `DelayRound` once the loss threatens the share. Capping the leases at that product would have capped the share at 0.5.
- **Test:** `tests/scheduling/test_share.py`: `test_task_with_target_updates_keeps_its_share`, which failed first, and `test_task_with_device_time_to_spare_publishes_at_target_updates`. The script now gives 0.98 for both tasks.
- **Cost:** such a task publishes fewer and larger versions.

On 60 boxes beside one other task, six pairs of lease and round times gave 0.94 to 0.99 with `max_staleness` 1 and 2. With 0 the task is now scheduled as a
synchronous one, and shares [that kind's misses](bug-K2-synchronous-share.md): five pairs gave it 0.84 to 0.98, against 0.14 to 0.38 before and 0.82 to 1.0 without `target_updates`.
In three of those the other task then has 0.77 to 0.87, as it has without `target_updates`.

A first version waited only after leases had been lost. The first seal alone then cost a task with leases of 90 s its window.
