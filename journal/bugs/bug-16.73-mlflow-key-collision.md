# 16.73 The MLflow export dropped one of two similar config keys

- **Found by:** the clients tester, a model.
- **Symptom:** With the keys `a/b` and `a_b`, the run had one parameter, `config.a_b`, with either's value.
- **Cause:** Each special character became `_`.
- **Fix:** A key that would collide gets the character's code instead, as in `a_x2f_b`. Other keys keep their names.
- **Test:** The last one of `tests/client/test_exports.py`.
- **Cost:** None.
