# 7.209 `bundle pull` replaced an empty directory

- **Found by:** a tester of the clients' fixes, a model.
- **Symptom:** `bundle pull DIGEST .` failed with `EBUSY`. With the absolute path it succeeded, and the shell's directory stayed empty.
- **Cause:** A new directory was renamed over the existing one.
- **Fix:** The files are staged inside an existing directory, and then moved.
- **Test:** `tests/cli/test_bundle_review.py:test_pull_fills_the_working_directory`.
