# 4.5: a task that filled the disks could not be trimmed or deleted

- **Found by** the storage tester, a model.
- **Symptom.** With a sealed round that could not store its model, a lower `retain_versions` stayed pending
  and `delete` answered `unavailable`.
- **Cause.** Every change, and deletion, waited for the sealed round.
- **Fix.** `retain_versions` applies at once, and deletion discards the sealed round. If the task is still
  merged, its job is split at once, and each other group aggregates its own copy of that round.
- **Tests.** In `tests/core/test_lease_states.py`:
  `test_lower_retain_versions_does_not_wait_for_an_aggregation`,
  `test_deletion_of_a_member_leaves_the_sealed_round_to_the_others` and `test_action_against_lease_state`.
- **Cost.** The other members repeat an aggregation that was in progress.
