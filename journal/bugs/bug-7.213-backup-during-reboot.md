# 7.213: a backup gave up on blobs during a reboot

- **Found by** the follow-up tester of the operator's fixes, a model.
- **Symptom.** With the aggregators down for 90 s, the backup ended as incomplete and without any model. At 65ccee4 it
  waited and succeeded.
- **Cause.** The fix of 7.153 counted a blob as unreadable after two attempts of 30 s.
- **Fix.** It takes ten attempts, as long as before 7.153.
- **Tests.** `deployment/test_unavailable_blobs.py`, and the case on real processes.
- **Cost.** While a blob is lost, each backup takes five minutes more, and leaves ten audit entries.
- **Follow-up.** On real processes, a backup was complete after 80 s without any blob directory, during which the leader was killed.
