# 7.207 `bundle show` printed code as a comment

- **Found by:** a tester of the clients' fixes, a model.
- **Symptom:** Under `# coding: utf-7`, the line `# a comment +AAo-print('runs')` was shown as it stands. Python runs its second half.
- **Cause:** Every file was decoded as UTF-8.
- **Fix:** A `.py` file is decoded as Python decodes it, with a notice if that is not UTF-8.
- **Test:** `tests/cli/test_bundle_review.py:test_source_is_shown_as_python_decodes_it`.
