# 7.21: after a confirmed split, a change to one task also changed the other group

- **Found by** the core tester, a model.
- **Symptom.** `max_versions=1` for one task finished the other at version 1 of 100.
- **Cause.** A split or pause during an aggregation waited for the publication, and until then every rule saw one
  job.
- **Fix.** The split is immediate, and each group aggregates its own copy of the sealed round. The upgrade applies
  a stored pending split.
- **Tests.** `core/test_families.py::test_change_after_a_split_during_an_aggregation_stays_in_its_group`.
- **Cost.** That round is aggregated once for each group.
- **Rejected.** Reading `pending_split` in `plan_change` alone would leave the limits of the open round, the demand
  and the listing merged.
