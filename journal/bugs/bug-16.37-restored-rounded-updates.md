# 16.37 A restarted gateway summed the rounded updates that it held

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A gateway held two `int8` updates, and was restarted with `min_sum_size = 2`. They left as one exact sum, which [shows both](bug-16.14-rounded-sum-shows-members.md).
- **Cause:** The gateway refuses rounded updates only once the leader's deadlines say that it leases `native` ones. It checks a restored update before it has any deadline.
- **Fix:** It checks each update again when the first deadlines have come, and deletes one that it rejects.
- **Test:** `tests/gateway/test_held_updates.py::test_restart_with_a_small_min_sum_size_rejects_held_rounded_updates`, which failed before.
- **Cost:** Those boxes train again.
- **Limit:** The check still depends on the leader's flag, which a cluster at version 4 needs. A dishonest cluster can omit it.
