# 7.133 A task with target_updates took another task's share (open in part)

- **Found by:** a developer, a model, while measuring [7.89](bug-7.89-target-updates-round-size.md).
- **How it showed:** on 40 simulated boxes it got 4.7 times its entitlement, and the other task 0.78. `92ef98a` gave 0.80.
- **Cause:** an early seal may revoke a suspended lease, so its leases were never suspended, however large its surplus.
- **Fix:** they may be while its job has no projected lag. The other task now gets 0.902. Of eight such workloads six missed, and two still do: on 10 boxes they give 0.86 and 0.89.
- **Test:** `tests/scheduling/test_early_seals.py`, whose workload missed first. The case with 10 boxes is a strict expected failure.
- **Cost:** that task published 5 versions in place of 14.
