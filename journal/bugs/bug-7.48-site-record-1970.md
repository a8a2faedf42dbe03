# 7.48 An upgrade dated a site's leases to 1970

Fixed. Found by the tester of the operator's tools, a model.

**How it showed.** `lomara site tasks` gave 1970-01-01 for the leases after the last snapshot of d384105.

**Cause.** A log of format 1 has no wall-clock time, and `record_lease` counted from an origin of 0.

**Fix.** Those leases get no time. A time that 92ef98a has stored from 1970 is cleared in the upgrade to format 3.

**Tests.** The last two tests in `tests/core/test_stored_records.py` fail without the fix, which costs nothing.
