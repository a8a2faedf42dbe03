# 7.88 Returning boxes cost a task with max_leases its share

- **Found by:** the tester of the share's fixes, a model.
- **How it showed:** the 12 leased boxes of a task with `max_leases = 12` returned after 100 s. Its share was 0.83, against 1.02 at `92ef98a`.
- **Cause:** the fix of [7.24](bug-7.24-max-leases-exceeded.md) revoked the replacements at any age. Revoked time does not count, and a task at its limit cannot make it up.
- **Fix:** a replacement that is over 20 s old continues, and the returning lease ends as vanished.
- **Test:** `tests/core/test_max_leases.py`: `test_replacement_keeps_its_device_time_after_a_long_outage`. It failed first, and the script now gives 0.998.
- **Cost:** the returning lease's work is lost, so that run had 49 updates in place of 60.
