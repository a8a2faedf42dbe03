# 16.84 A renewal while the leader's clock was ahead locked boxes out

- **Found by:** the fault tester, a model, on real processes whose wall clocks were offset.
- **Symptom:** With the leader's clock 10 days ahead, boxes replaced valid certificates with ones that began 9 days later. They were refused once the clock was corrected.
- **Cause:** A certificate began one day before the issuer's present time.
- **Fix:** It begins with its authority. That also protects earlier agents, none of which reads the start.
- **Test:** `security/test_certificates.py::test_certificate_from_a_clock_that_is_ahead_is_valid_now`.
- **Cost:** A certificate no longer shows when it was issued; its end less its lifetime does. An authority that is created on a clock that is ahead still begins late.
