# 7.89 The documented max_leases did not keep the rounds of target_updates small

- **Found by:** the tester of the share's fixes, a model.
- **How it showed:** with `target_updates = 5`, `max_staleness = 0` and the advised `max_leases = 5`, rounds had 32 to 35 updates and lasted 150 s. At `92ef98a` they had 5 and lasted 27 s.
- **Cause:** the advice was `(max_staleness + 1) * target_updates`. With that many leases every seal revokes some, so the rule of [5.2](bug-5.2-target-updates-share.md) delays it.
- **Fix:** only the advice, which is now `max_staleness * target_updates`. Three simulated settings then gave mostly 5 to 7 updates a round, and 23 at most.
- **Test:** `tests/scheduling/test_share.py`: `test_max_leases_keeps_rounds_near_target_updates`. Its synchronous case is a strict expected failure.
- **Open:** a synchronous task that needs all of its device time has its share in place of small rounds.

A schedule gives the test's task both if [the same seven boxes](../share-bounds.md#schedules) train every round. Otherwise its five leases must all end before a seal, and their boxes' speeds are unknown at the grant. With rounds of five updates
its share is therefore at most the mean lease over the expected longest of five, which is 0.74 at that `speed_sigma`. Rounds of about 30 updates give 0.95.

Granting no more leases once a delayed round has earned 96% of its share changed nothing: on 28 workloads, rounds still averaged 7.3 times `target_updates`. With 94% they averaged 7.8 times. It is not in the scheduler.
