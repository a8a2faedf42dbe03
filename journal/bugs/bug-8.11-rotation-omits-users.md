# 8.11: A rotation locks out users and boxes that it does not know

- **Found by** the maintenance tester, a model.
- **Symptom.** `rotate finish` succeeded although a user whom a restore had kept, or whose audit entry was displaced, had not renewed.
- **Cause.** Only the audit log had users' serials. Likewise, only boxes with a record counted, and not those that enrolled after a restored backup.
- **Fix.** From cluster version 5 the state keeps each user's serial. A restored user or an enrolled box without a known serial counts as not renewed. If the audit log was full before that version, the rotation says that it may lack users.
- **Tests.** `tests/api/test_outdated_certificates.py`.
- **Cost.** Two fields in the state. A box that is gone for good must be revoked before `finish`.
- **A second cause.** The script showed it again in one later run. `user create` was not among the commands that wait until a majority has saved `access.json`, so a stop within the
  0.5 s until the periodic save lost the name. We had first suspected the raise of the version. It now waits, as an enrolment does: `tests/api/test_access_record.py::test_new_user_is_saved_on_a_majority_before_the_reply`.
