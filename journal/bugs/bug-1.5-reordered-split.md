# 1.5: a change after a reordering split crashed each leader

- **Found by** the tasks tester, a model.
- **Symptom.** Each leader exited with `ValueError: x not in tuple`.
- **Cause.** `get_base_version` looked for the job's first member in a lease that was granted before that member
  joined.
- **Fix.** It reads only the lease, whose base versions are all equal.
- **Tests.** `core/test_lease_identity.py::test_change_applies_to_a_job_whose_first_member_joined_after_a_lease`.
- **Cost.** None.
