# 13.4: A family with samples in different cells cannot train merged

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** A family whose members have samples in different cells cannot train merged.
- **Cause.** `_is_member_scarce` sees one cell.
- **Fix.** None has been tried. It is open.
- **Tests.** `cells/test_known_stalls.py::test_merged_update_counts_if_its_empty_member_has_samples_elsewhere`, as a strict xfail.
