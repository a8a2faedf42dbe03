# 7.339 An evaluation that a box sent after its revocation counted

- **Found by:** the follow-up tester of [7.313](bug-7.313-new-session-loses-evaluations.md), a model.
- **Symptom:** A box was revoked while its real gateway was paused, and then sent an evaluation. The version counted it when the gateway resumed. With a gateway of the last release it did not.
- **Cause:** A revocation rejected the lease's update but left `lease.evaluate` set. The fix of 7.313 repeats evaluations in the worker's next session, which exposed that.
- **Fix:** From log format 3, the revocation of a box, site or serial cancels the evaluations of its leases, also for a gateway's mean. In the same real run the version then had none.
- **Tests:** The last two in `tests/core/test_revocations.py`, which failed first.
- **Cost:** With `min_sum_size`, the site's remaining evaluations of that version can be too few to leave.
