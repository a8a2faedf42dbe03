# 7.90: one stalled disk filled the leader's memory during enrolments

- **Found by** the tester of the recovery and restore fixes, a model.
- **Symptom.** With 4,000 tokens and one follower's disk stalled, 1,255 enrolments in 25 s took the leader from
  106 to 878 MB, and that follower to 1,011 MB.
- **Cause.** Since 3.7, enrolments replicate the access record. Each replication opened another request to the
  stalled follower, which kept a whole record on both nodes.
- **Fix.** A replication first waits up to 0.5 s for a coordinator's previous request, and sends it nothing once a
  majority has saved the record. The same run ends at 115 and 105 MB.
- **Tests.** `tests/api/test_access_record.py`: `test_records_do_not_accumulate_behind_a_stalled_disk`.
- **Cost.** A skipped coordinator saves the change from its replica. If the majority needs a coordinator whose
  previous request hangs, the reply takes 0.5 s longer.
