# 7.23: a family that waited for `merge_size` trained apart, or never started

- **Found by** the core tester, a model.
- **Symptom.** A scheduled change, or a member's cancellation, split the family for good. After a cancellation and
  a resumption no member got a lease.
- **Cause.** Any pending change made a job unjoinable, a split reset `merge_size`, and only a submission checked
  whether the family was complete.
- **Fix.** A new member gets the pending changes of shared keys, or a refusal if they are another tenant's. A
  waiting job keeps waiting when it loses a member. A member that resumes rejoins it.
- **Tests.** `core/test_families.py::test_family_waits_for_every_member_and_starts_as_one_job` and its neighbours.
- **Cost.** A cancellation no longer starts the other members; a split with one group does.
