# 2.27: a second tenant's family erased the first one's affinity matrix

- **Found by** the dashboard tester, a model.
- **Symptom.** After another tenant reused a `merge_family` name, the first tenant saw no matrix, and an operator
  one card for both.
- **Cause.** `state.families` and the listing were keyed by the name alone.
- **Fix.** The key also has the job's tenants. The listing has an entry for each set of tenants that
  `merge_tenants` connects.
- **Tests.** `api/test_tasks.py::test_unrelated_tenants_keep_their_own_affinities_under_one_family_name`.
- **Cost.** An operator needs `lomara family matrix --tenant` for such a name.
