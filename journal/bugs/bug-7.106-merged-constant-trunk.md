# 7.106 A merged lease changed a frozen trunk, and overflowed on a mask

- **Found by:** the tester of clients, a model.
- **Symptom:** With three members, 153 of 1,000 untouched float32 values changed. A mask of `finfo.min` failed every lease.
- **Cause:** `_average_trunks` summed the members' values in float32.
- **Fix:** It averages their deltas.
- **Test:** `tests/agent/test_merged_execution.py:test_constant_trunk_has_no_delta`.
