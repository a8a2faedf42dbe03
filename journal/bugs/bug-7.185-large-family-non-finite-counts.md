# 7.185 Beyond 128 scalars, a family lost its non-finite counts

- **Found by:** a tester, a model, as a lead. Repeated with real agents and six members of 30 scalars each.
- **Symptom:** the last member's NaN scalar appeared in neither `metrics` nor `non_finite_counts`.
- **Cause:** a ticket lists the markers of only 128 scalars, because an upload's header is limited, and an update could have no other.
- **Fix:** a merged update may have the marker of any scalar of its ticket. An agent sends an unlisted one only if its worker is of this release.
- **Tests:** `tests/agent/test_failures.py::test_merged_update_has_a_marker_that_its_grant_omits` and `tests/aggregator/test_declared_values.py`. A tester reverted the fix in the agent and the worker, and saw both fail.
