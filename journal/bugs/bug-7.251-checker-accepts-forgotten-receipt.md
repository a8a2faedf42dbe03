# 7.251 The independent checker accepted a forgotten answer at any age

- **Found by:** a reviewer, a model, who compared the checker with that of `92ef98a`. The product was not affected.
- **Symptom:** A cluster that answered a `resolve` of its newest acknowledged lease with `is_forgotten` would have passed.
- **Cause:** The fix of [K35](bug-K35-receipt-becomes-not-found.md) removed the bound of 64 later failures together with the excuse for `not_found`.
- **Fix:** That bound now applies to `is_forgotten`.
- **Test:** `forget_recent_receipt` in `tests/independent/test_promises.py`, which failed first.
