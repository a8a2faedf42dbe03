# 7.97 One group's max_leases ended a lease of another group

- **Found by:** a developer, a model, from another model's lead. Shown on the state machine. New with the fix of 7.24, so no release has it.
- **Symptom:** A box returned with a lease from before a split. One group had replaced it and was at `max_leases`, so the lease also ended for a group without a limit.
- **Cause:** `core/boxes/connections.py:_enforce_max_leases` chose between the returning lease and its replacement by age alone.
- **Fix:** If another group is within its limit with only one of the two, that one continues.
- **Test:** `tests/core/test_max_leases.py::test_limit_of_one_group_ends_no_lease_that_the_other_can_keep`, of which two cases failed before the fix.
- **Cost:** The limited group loses its replacement's device time instead.
