# 7.46: a restore took a site's right to reinstate its box

- **Found by** the operations tester, a model.
- **Symptom.** A box that the backup revoked again was reported as revoked by an operator.
- **Cause.** The restore kept the backup's revocation, but not the record that the site had made it.
- **Fix.** It keeps both, unless the box has since been revoked by an operator.
- **Tests.** `tests/deployment/test_restore_sequences.py`:
  `test_site_may_reinstate_a_box_that_the_backup_revokes_again`.
- **Cost.** None.
