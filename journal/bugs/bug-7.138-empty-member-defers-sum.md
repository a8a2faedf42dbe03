# 7.138 A merged member without samples deferred the sum that the others needed

- **Found by:** the tester of the pooled verdicts, a model, on real processes at `367b2ea`. The fixes of 4.11 and 7.75 conflicted.
- **Reproduction:** Two merged tasks with `min_updates = 4`, a pair behind `min_sum_size = 2`, and two direct boxes of which one has no samples of the second task.
- **Symptom:** Neither task published: "2 of the 4 boxes". With `min_sum_size = 1`, the first did.
- **Cause:** `core/updates/unacknowledged.py:is_sum_premature` deferred the pair indefinitely for the second task, which leaves the job only once the round has that pair.
- **Fix:** A sum that completes some member's minimum waits only for a known box, until 300 s after its leases' deadline.
- **Test:** `tests/core/test_min_sum_size.py:test_member_without_samples_defers_no_sum_that_completes_another`.
