# 7.77: a download continued after its user was revoked

- **Found by** a tester, a model, as a lead.
- **Symptom.** A member that was revoked during a download of 64 MB received all of it.
- **Cause.** The coordinator checked the caller only before the first byte.
- **Fix.** It checks its replica before each chunk of 1 MiB, and aborts the connection.
- **Tests.** `api/test_revoked_credentials.py::test_revocation_ends_a_download_in_progress`.
- **Cost.** None. Bytes already in socket buffers still arrive, and a follower that is cut off from the log cannot end a download that it has begun.
