# 8.11: A rotation locks out users and boxes that it does not know

- **Found by** the maintenance tester, a model.
- **Symptom.** `rotate finish` succeeded although a user whom a restore had kept, or whose audit entry was displaced, had not renewed.
- **Cause.** Only the audit log had users' serials. Likewise, only boxes with a record counted, and not those that enrolled after a restored backup.
- **Fix.** From cluster version 5 the state keeps each user's serial. A restored user or an enrolled box without a known serial counts as not renewed. If the audit log was full before that version, the rotation says that it may lack users.
- **Tests.** `tests/api/test_outdated_certificates.py`.
- **Cost.** Two fields in the state. A box that is gone for good must be revoked before `finish`.
- **Still open.** The script showed it again at `896a5527`, in one run, after an earlier run had not. It restores 2 s after the user's creation, on a new cluster. The cause is not known.
