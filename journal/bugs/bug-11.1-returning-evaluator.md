# 11.1 A returning evaluator left a wrong best version

- **Found by:** the study tester, a model.
- **Symptom:** One of two evaluators was down for 15 s and caught up. With all results in, `best` had loss 0.78 instead of 0.21.
- **Cause:** A version was marked as lost for good, on the results of the members that were available then.
- **Fix:** A version is compared only when it is owed no result. An offline member owes its results for 300 s, or for 24 hours while most members are offline. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_evaluation_record.py:test_member_that_returns_decides_the_best_version`, and the seeded histories of `tests/cells/test_best_version.py`.
- **Cost:** It waits for cluster version 5. A dead evaluator without a replacement delays early stopping by those timeouts, and up to 10 models wait meanwhile.
