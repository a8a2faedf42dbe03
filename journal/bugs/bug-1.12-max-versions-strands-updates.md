# 1.12: a lower max_versions stranded acknowledged updates

- **Found by** the tasks tester, a model.
- **Symptom.** After `max_versions` was lowered to the latest version, updates with receipts that met
  `min_updates` were in no version. A scheduled change did the same to updates acknowledged during the last
  aggregation.
- **Cause.** The validation ignored the open round, and `can_publish` ignored the changes that wait for a
  sealed round.
- **Fix.** Such a change is a `conflict` that names the lowest possible value. Under the minimum it is
  accepted, with a warning. `core/jobs/demand.py:get_open_limit` includes the waiting changes, so the seal revokes
  the leases before any receipt. `max_staleness` had the same mistake and has the same fix. A lease from
  before a split is revoked as soon as one of its tasks can publish no more, because its receipt would stand
  for that task too.
- **Tests.** In `tests/core/test_lease_states.py`: `test_action_against_lease_state`,
  `test_limit_applies_to_a_round_that_opens_during_an_aggregation` and
  `test_merged_lease_gets_no_receipt_after_one_of_its_tasks_has_ended`.
- **Cost.** More `conflict` answers. The other tasks of such a merged lease lose its work.
