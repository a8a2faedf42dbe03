# 3.7: a restore forgot the site of later boxes

- **Found by** the sites tester, a model.
- **Symptom.** A site could not revoke a box that enrolled after the backup, and another site could take its name.
- **Cause.** Access records had no enrolments.
- **Fix.** They have, and an enrolment is saved on a majority before its certificate is returned. Concurrent
  enrolments share one write.
- **Tests.** `tests/deployment/test_restore_sequences.py`: `test_later_enrolments_keep_their_site`.
- **Cost.** `access.json` grows by a name and a site for each box, and an enrolment waits for it.
