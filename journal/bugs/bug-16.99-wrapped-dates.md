# 16.99 `lomara.metrics` miscounted far dates, and summed times in a list with a None

- **Found by:** the client tester, a model, through the public functions.
- **Symptom:** Beside nanosecond edges, 9999-12-31 was counted in the first bin. `sum_moments` of one day, three hours and a None had the sum 4.
- **Cause:** NumPy compares times in the finer unit, where a date beyond 2262 wraps around. A None gives a list the dtype `object`, which passed the check for times.
- **Fix:** Both are refused, with the date and the conversion that helps. A tester of the fix, a model, then found the same wrap within one list of mixed units, which is now refused too.
- **Tests:** The last three of `test_metrics.py`.
- **Cost:** One more pass over dates, and over a list with a None.
