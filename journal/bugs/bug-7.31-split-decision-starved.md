# 7.31: back-to-back rounds starved the automatic split

- **Found by** the core tester, a model.
- **Symptom.** A family whose loss had halved by version 8 was split after version 100, or not at all.
- **Cause.** `_plan_splits` skipped a job with a sealed round, and each publication sealed the next one.
- **Fix.** The decision is evaluated after every publication, and [a split needs no pause between
  rounds](bug-7.21-change-reaches-split-group.md).
- **Tests.** `core/test_families.py::test_split_is_decided_while_a_round_is_sealed`.
- **Cost.** The sealed round is aggregated once for each group.
