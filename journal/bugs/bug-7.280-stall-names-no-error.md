# 7.280 A task whose aggregation kept failing did not say why

- **Found by:** the follow-up tester of the core, a model, from a family that `92ef98a` accepted over the header limit.
- **Symptom:** Status said only "version 1 has waited 70 s for the aggregators". The error was in the nodes' logs, which a member cannot read.
- **Cause:** The leader logged a worker's `OrderFailed`, and kept nothing of it.
- **Fix:** The leader keeps each job's last error of a composition or aggregation, and the stall quotes it. On a real cluster upgraded from `92ef98a`, the stall named the header limit, also 20 s after a leader kill. A split then let the member publish.
- **Test:** `test_stall_names_the_error_of_the_last_composition` in `tests/api/test_merged_limits.py`.
- **Cost:** A new leader shows no error until the next attempt fails.
- **Follow-up (a new tester, a model):** Two real families over the header limit both named that error after 65 s.
