# 16.63 `rotate finish` locked out a user's second profile

- **Found by:** the operator's tester, a model, on real processes, from an earlier lead.
- **Symptom:** A user renewed on one of two machines. `finish` succeeded, and the other profile could neither connect nor renew.
- **Cause:** The cluster recorded one serial for each name.
- **Fix:** It records each profile's serial, and a renewal replaces the one that made it. Revoked and expired serials do not count. The status names the serial, so that a lost profile can be revoked.
- **Test:** `api/test_outdated_certificates.py::test_second_profile_of_a_user_is_listed`.
- **Cost:** A certificate whose answer was lost, or that was renewed after a restored backup, holds up `finish` until its serial is revoked. Copies of one profile still count as one.
