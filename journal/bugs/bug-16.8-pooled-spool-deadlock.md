# 16.8: A full spool held too few updates of each task for any sum

- **Found by** the limits tester, a model.
- **Symptom.** With `min_sum_size = 4` and a spool for 5 updates, two tasks filled it with 3 and 2. No box of the site got a receipt for 737 s.
- **Cause.** Uploads took the spool in order of arrival, and only a complete sum releases space.
- **Fix.** `aggregator/admission.py` refuses an upload with `overloaded` unless its sum can still be completed (the banker's algorithm). Evicting held updates was the other option: it discards training, and the evicted box competes for the same space again.
- **Tests.** `gateway/test_spool_admission.py`, of the new rule alone. The tester's script showed the deadlock in 3 of 3 runs before, and not in the one run after.
- **Cost.** Near a full spool, each upload costs one pass over the worker's uploads. A sum that waits for a box still keeps its space until its version closes.
