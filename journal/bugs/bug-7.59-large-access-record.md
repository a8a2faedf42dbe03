# 7.59: an access record over 1 MiB failed every enrolment and revocation

- **Found by** the tester of the recovery and restore fixes, a model. No release had it.
- **Symptom.** With 6,400 site tokens, no box could enrol, and a revocation failed with `unavailable`.
- **Cause.** Followers read the record under aiohttp's default body limit. The fixes of 3.7 and 3.13 had made the
  record larger, and its replication mandatory.
- **Fix.** That route, which admits only coordinators, reads the body without a limit.
- **Tests.** `tests/api/test_access_record.py`: `test_record_of_a_full_fleet_is_replicated`.
- **Cost.** None. Each replication still sends the whole record.
