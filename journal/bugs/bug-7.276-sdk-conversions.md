# 7.276 The SDK stored a `Decimal` as a string, and raised other errors than `LomaraError`

- **Found by:** the tester of clients and connectors, a model, on real processes.
- **Symptom:** `Decimal("0.1")` in `config` became `"0.1"`, and bytes became Base64. A lazy module's `state_dict` raised `ValueError`, and `pull_bundle` an `OSError`.
- **Cause:** `msgspec.to_builtins` converts those types itself. The other two had no check.
- **Fix:** Each raises `LomaraError` with the cause, as does `push_bundle` for an unreadable file.
- **Tests:** The last four of `tests/client/test_inputs.py`, which failed first.
- **Cost:** A script that passed a `Decimal` must pass a float or a string.
- **Follow-up tester:** 15 other kinds of `config` value, NumPy's included, are stored as by 92ef98a, which had this bug.
