# 16.97 A renewal while the leader's clock was behind replaced valid certificates with expired ones

- **Found by:** the operations tester, a model, on real processes whose wall clocks were offset. Release 0.5.0 has it too.
- **Symptom:** With the leader's clock 100 days behind, each box that was due saved a certificate that had ended 11 days before. At its next restart it exited, and needed `certificate reissue`.
- **Cause:** A certificate ends one lifetime after the issuer's present time, and its holder saved it unread.
- **Fix:** An agent, a gateway and `user renew` keep the present certificate if the new one ends sooner and within a day. The first two try again each minute.
- **Test:** `security/test_certificates.py::test_renewal_from_a_clock_that_is_behind_keeps_a_valid_certificate`.
- **Real run:** The script passes once it waits for the new warning in place of the old one.
- **Cost:** None. Earlier agents are not protected, because the issuer does not know when the caller's certificate ends.
