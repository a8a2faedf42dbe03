# 7.372 A publication let a cancelled evaluation enter a mean

- **Found by:** the follow-up tester of [7.351](bug-7.351-cancelled-evaluation-enters-a-mean.md), a model, with a real node, a real gateway with `min_sum_size = 2`, and scripted boxes.
- **Symptom:** A box sent a loss of 100, was revoked and readmitted, and failed its next lease. The site's other box sent 1. Another site's box sent 3, and its update published the next version. The evaluated version had 34.67 from three boxes. Without the readmission it had 3 from one.
- **Cause:** The publication found no pending evaluation, and cleared `cancelled_leases` and `min_sequences`. The pool then became due for the results of its failed leases. A result of the previous `config` counted in the same way, which only a unit test showed.
- **Fix:** A version keeps both while the pool exists. The real case then had 3 from one box.
- **Tests:** `test_cancellation_outlasts_the_publication_of_the_next_version` and `test_result_of_a_previous_config_does_not_count_after_the_next_publication` in `tests/core/test_revocations.py`, which failed first.
- **Follow-up:** A new tester, a model, reran the real case and its control. Both had 3 from one box.
