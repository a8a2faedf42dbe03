# 7.148 A dataset stayed offered while its check hung or after it raised

- **Found by:** a tester, a model, from reading.
- **Symptom:** A box kept taking leases for a dataset on a hung mount. An unexpected exception ended an entry's checks without a log line, and froze its last result.
- **Cause:** A check had no timeout, and nobody awaited its task.
- **Fix:** An entry is withdrawn while a disk call of its check has taken over 20 s, or its check raises, and returns with the next passed check. Each call has a thread of its own, so hung ones neither fill the shared executor nor are repeated.
- **Test:** `tests/agent/test_file_faults.py::test_dataset_is_not_offered_while_its_check_hangs_or_raises`, which failed first.
