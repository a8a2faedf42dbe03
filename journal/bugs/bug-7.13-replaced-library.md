# 7.13 A module replaced during its first lease was never reloaded

- **Found by:** the clients and connectors tester, a model.
- **Symptom:** All later leases ran the old code.
- **Cause:** The agent read the file's signature when the reply arrived, after the replacement.
- **Fix:** The trainer process reads it just before the import. Treating every recently changed file
  as replaced would restart, at each lease, a trainer whose libraries generate modules. A module
  that a custom finder locates keeps the earlier rule.
- **Test:** `tests/agent/test_reloading.py`:
  `test_library_replaced_during_its_first_lease_is_reloaded`.
- **Cost:** One more `stat` for each import.
