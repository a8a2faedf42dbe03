# 1.14: an older restore erased a newer backup's approvals

- **Found by** the operations tester, a model.
- **Symptom.** After restoring an older backup and then a newer one, the newer one's bundle was not approved.
- **Cause.** The first restore dropped the approvals of bundles that its backup lacked. Its access records were
  then the latest, and replaced the newer backup's rules. Site tokens were lost in the same way.
- **Fix.** A restore keeps every approval, and the record holds whole tokens. Such an approval can be revoked, and
  no bundle with the same abbreviated digest can be pushed. `authority/last-restore.json` keeps the last record
  that was merged from each history. A backup that is later than it, as after `--accept-lost-revocations`, is
  merged with the current rules, and the restrictions of both hold. A first version kept only positions there. The
  seeded test showed that a backup is always a little later than its record, so an old pause came back.
- **Tests.** `tests/deployment/test_restore_sequences.py`:
  `test_newer_backup_keeps_its_site_rules_after_an_older_one`,
  `test_restore_keeps_every_confirmed_change_or_is_refused`.
- **Cost.** A bundle that is pushed again after a restore needs no second approval.
