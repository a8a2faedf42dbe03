# 7.26: a scheduled `max_staleness` did not hold in its `from_version`

- **Found by** the core tester, a model.
- **Symptom.** Up to 15 stale updates in a version with `max_staleness=0`.
- **Cause.** The round opens at the previous seal, and the change applied only at the previous publication.
- **Fix.** The fix of [1.12](bug-1.12-max-versions-strands-updates.md): `get_open_limit` includes the waiting
  changes.
- **Tests.** `core/test_lease_states.py::test_limit_applies_to_a_round_that_opens_during_an_aggregation`.
- **Cost.** None.
- **Without the fix.** 10 of the 12 cases fail if `get_open_limit` ignores waiting changes.
