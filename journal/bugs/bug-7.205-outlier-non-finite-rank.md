# 7.205 An outlier's infinite loss lowered its version's rank

- **Found by:** a tester of the clients' fixes, a model.
- **Symptom:** One of four boxes diverged in the round with the lowest loss, and its update was an outlier. With a loss of 500 that version was the best, and with infinity the one before it.
- **Cause:** Only finite scalars waited for the verdict on their update (7.78).
- **Fix:** Non-finite counts also enter on admission. The task's errors still have `not_finite`.
- **Test:** `tests/core/test_metric_sources.py:test_non_finite_count_omits_an_outlier`.
