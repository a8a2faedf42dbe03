# 7.43 An interrupted upload counted in full

Fixed. Found by the tester of the operator's tools, a model.

**How it showed.** An agent was restarted 1 s into an upload of 20 MB, and `upload_bytes` had all of it.

**Cause.** A restarted agent cannot know whether its last byte arrived, so its `hello` lists every upload that began.
The account took that for a complete upload.

**Fix.** Such bytes count when the update is acknowledged or found invalid. Released agents need no change.

**Test.** `test_upload_in_a_hello_counts_only_if_it_arrived` in `tests/core/test_stored_records.py` fails without the fix.

**Cost.** A complete upload is not counted if its `release` is lost and its lease is then revoked.
