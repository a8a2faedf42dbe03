# 7.42 An upgrade changed finished evaluations

Fixed. Found by the tester of the operator's tools, a model.

**How it showed.** After an upgrade from d384105, the evaluation loss of six versions changed from 0.288 to 0.120.

**Cause.** That release capped an evaluation's weight at 50 times the last round's median sample count. Later ones
replayed its batches without the cap.

**Fix.** `core/format_1_limits.py` derives the cap while a log of format 1 is replayed, and the upgrade clears it. A value
that 92ef98a has already changed in a snapshot stays changed.

**Tests.** `test_evaluation_has_the_weight_of_its_log_format` in `tests/core/test_stored_records.py` fails without the fix.
The tests of stored states now also compare the cap.

**Cost.** One field in each job.
