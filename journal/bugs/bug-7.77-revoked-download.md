# 7.77: a download continued after its user was revoked

- **Found by** a tester, a model, as a lead.
- **Symptom.** A member that was revoked during a download of 64 MB received all of it.
- **Cause.** The coordinator checked the caller only before the first byte.
- **Fix.** It checks its replica before each chunk of 1 MiB, and aborts the connection. A replica can be cut off from the log, so the leader also confirms the last chunk, and every chunk while the replica knows no leader.
- **Tests.** `api/test_revoked_credentials.py::test_revocation_ends_a_download_in_progress`.
- **Cost.** One more request to the leader for a download over 1 MiB. Without a leader, a download waits for 8 s and is then aborted. Bytes already in socket buffers still arrive.
