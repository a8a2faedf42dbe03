# 10.10: Lowering `max_versions` left a rounded final version

- **Found by** the followups tester, a model.
- **Symptom.** The limit was confirmed while its version was being aggregated, and that version was rounded.
- **Cause.** The order read only the present spec. It also missed a change that was scheduled long before.
- **Fix.** The order counts scheduled changes. From cluster version 5, a change that would make a version in aggregation the last is a conflict that names both remedies.
- **Tests.** `core/test_key_effects.py::test_version_that_is_being_rounded_cannot_become_the_last` and `test_version_that_a_scheduled_change_makes_the_last_is_exact`, which failed before.
- **Rejected on paper.** Aggregating again would let two results of one round differ, and the first to arrive is published.
