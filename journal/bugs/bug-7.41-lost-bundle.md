# 7.41 Pushing a lost bundle stored nothing

Fixed. Found by the tester of the operator's tools, a model.

**How it showed.** After the loss of two nodes, `bundle push` succeeded, but `bundle show` and every backup failed.

**Cause.** `add_bundle` discarded the new archive whenever it knew the digest.

**Fix.** The new archive replaces one with fewer than f+1 copies on live nodes, or the push fails. A backup still fails
until that push, because it would be incomplete.

**Tests.** The two tests of a push in `tests/core/test_stored_records.py` fail without the fix, which costs nothing.
