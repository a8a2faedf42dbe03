# 7.87 A pause revoked the leases for which a round would have waited

- **Found by:** the tester of the share's fixes, a model.
- **How it showed:** after `task pause`, 7 of 40 and 4 of 35 running leases were revoked before their deadlines. `92ef98a` revoked none.
- **Cause:** [5.6](bug-5.6-large-task-arrives.md) gives a lease a deadline that needs a later `DelayRound`, and `plan_delays` skipped every job that was not pending.
- **Fix:** a paused job's rounds wait too. With `target_updates`, the rule of the share still decides: always waiting doubled the size of the last round.
- **Test:** `tests/scheduling/test_share.py`: `test_rounds_wait_for_the_leases_of_a_paused_task`. It failed first, and the script now passes.
- **Cost:** a paused task's last versions can come later, within twice `round_seconds` each.
