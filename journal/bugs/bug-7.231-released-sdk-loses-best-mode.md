# 7.231 A task file lost its `best_mode` through the SDK of 92ef98a

- **Found by:** a tester, a model, from reading. Another reproduced it on a real cluster. The fix of 7.167 caused it, and no release has it.
- **Symptom:** A file went from `auc` and `max` to `loss` and `max`. The task got the lowest loss as its best, without a message.
- **Cause:** That SDK sends only the keys that differ, so its request equals that of `best_metric=loss`, which must drop the mode (7.167).
- **Not fixable on the server:** it cannot tell the two apart, and a refusal would break the common one. The current SDK states the mode.
- **Mitigation:** The answer warns whenever a dropped mode reverses the ranking. The same command, repeated, then sets the file's mode.
- **Test:** The first case of `tests/api/test_best_mode.py::test_mode_is_not_inherited_silently` now expects the warning, and failed first.
- **Follow-up tester, a model:** The SDK of 92ef98a got the warning from a real cluster, and its repeat set the mode. A scheduled mode got none: see 7.257.
