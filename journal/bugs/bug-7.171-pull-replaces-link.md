# 7.171 `model pull` replaced a link or a pipe instead of writing to it

- **Found by:** a tester of clients, a model.
- **Symptom:** With a link as output, its target stayed old. A pipe became a file, a file of mode 0600 became 0644, and `-o missing/` wrote a file named `missing`. Each exited with 0.
- **Cause:** `Model.save` renamed a new file over the path.
- **Fix:** It follows links, keeps an existing mode, and writes directly to what is not a regular file. A trailing slash names a directory.
- **Test:** `tests/client/test_saved_model.py`.
