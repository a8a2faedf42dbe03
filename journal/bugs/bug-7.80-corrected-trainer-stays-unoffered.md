# 7.80 A corrected trainer stays unoffered after its check waited for a vacancy

- **Found by:** the tester of the agent's fixes, a model. A regression; `92ef98a` does not have it.
- **Symptom:** On a full box, a broken trainer was not offered 15 s after its correction.
- **Cause:** The next check follows after 20 times the last one's duration. Since the fix of 3.11, that included the
  wait for a running lease.
- **Fix:** Only the import's own duration counts.
- **Test:** `tests/agent/test_reloading.py::test_wait_for_a_vacancy_does_not_delay_the_next_check`, which failed before
  the fix.
- **Cost:** None.
