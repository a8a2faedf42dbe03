# 3.3 With `nan` in a dataset's options, no later policy applied

- **Found by:** the field tester, a model.
- **Symptom:** A removed tenant kept getting updates. `inf` failed every lease.
- **Cause:** A file applies when two reads are equal, and nan differs from itself. msgspec wrote
  both values to the trainer as null.
- **Fix:** Policies are compared in encoded form, which also tells 1 from 1.0 and true. Requests to
  trainers use the standard `json`, which keeps nan and inf. A read that hangs was as silent; after
  5 s the box now stops taking leases and logs why.
- **Test:** `tests/agent/test_reloading.py`: its first three tests.
- **Cost:** None measured.
