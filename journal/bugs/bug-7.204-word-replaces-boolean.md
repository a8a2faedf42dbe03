# 7.204 `config.augment=no` stored a string that trainers take as true

- **Found by:** a tester of the clients' fixes, a model.
- **Symptom:** The command replaced `true` by `"no"` and succeeded.
- **Cause:** Any word but `true` and `false` was a string.
- **Fix:** A word without quotes is refused if the key has a Boolean. So are `yes`, `no`, `on` and `off`, unless the key has a string.
- **Test:** `tests/cli/test_daily_use.py:test_word_does_not_replace_a_boolean`.
- **Seen failing:** With the check disabled, the test fails because the command succeeds. A real cluster gives the refusal.
