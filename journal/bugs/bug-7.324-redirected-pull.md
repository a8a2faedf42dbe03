# 7.324 `model pull -o /dev/stdout` wrote nothing to a redirected output

- **Found by:** the client tester, a model, on real processes.
- **Symptom:** With a regular file as standard output, the command exited with 0 and the open file stayed empty. For an unnamed temporary file it created `#123 (deleted)` (2 of 2 runs).
- **Cause:** The link was resolved and its target replaced by a new file.
- **Fix:** The command writes to its descriptor.
- **Test:** `tests/cli/test_redirected_pull.py`.
- **Real run:** Both kinds of file get the model's 72 bytes.
