# 7.114 The held updates of a revoked serial counted

- **Found by:** a lead from reading the code, followed up on the state machine by the developer of the gateway fixes, a model.
- **Symptom:** An update was acknowledged after the serial of its box's certificate was revoked.
- **Cause:** The state did not know a box's serial.
- **Fix:** A worker reports the serial when a box joins, and each lease records the one that it was granted to. Revoking it rejects those leases, as in 7.39.
- **Test:** `tests/core/test_revocations.py:test_revoked_serial_rejects_the_updates_of_its_own_leases`.
- **Cost:** Up to 40 characters in the state for each box and lease. A gateway of an earlier release reports no serial.
