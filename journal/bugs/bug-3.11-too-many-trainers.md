# 3.11 More trainers hold memory than the box allows

- **Found by:** the agent tester, a model.
- **Symptom:** With six tenants, more trainers held their data than `slot_count + max_suspended_leases`.
- **Cause:** Idle processes had a limit of their own. Imports for checks and for revoked leases had none that depended
  on the capacity.
- **Fix:** `TrainerPool` counts all three kinds against that one limit, and evicts before it starts a process. A process
  that has had no request serves any tenant, so one slow import outlasts the revoked leases of many. A check waits for a
  vacancy, and can be preempted after a time slice that doubles with each retry.
- **Tests:** `tests/agent/test_process_limits.py`: `test_checks_and_idle_trainers_count_toward_the_process_limit`, which
  failed before the fix, and `test_hung_and_slow_imports_share_one_process_with_leases`.
  `test_import_continues_through_revoked_leases` required seven processes on a box that allows four. It now requires
  that one import serves all the revoked leases, with the same total of imports.
- **Cost and limits:** Fewer cached processes mean more imports. On a full box a lease can wait for a check's time
  slice. A box with a limit of one cannot alternate between two trainers whose imports each outlast a lease.
