# 7.15: a change from `1` to `1.0` overwrote a site's record

- **Found by** the agents and core testers, both models.
- **Symptom.** The site had one row, which attributed all updates to `1.0`. The change revoked no lease, and a
  resubmission with the other value was taken for a repetition.
- **Cause.** `is_current_record`, `_is_lease_changed` and `submit_task` compared configs with `==`.
- **Fix.** From format 3 on, all three also compare the values' types. Both testers' scripts pass. A record that was
  overwritten earlier stays as it is.
- **Tests.** `core/test_lease_identity.py::test_equal_values_of_other_types_are_other_settings` and
  `test_submission_can_be_repeated_after_the_record_of_version_0_is_dropped`.
- **Cost.** None.
