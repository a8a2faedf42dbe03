# 7.156: a reissued gateway certificate lasted 365 days instead of 90

- **Found by** a tester, a model, by reading.
- **Cause.** The table of lifetimes lacked that role, and its default was a user's.
- **Fix.** The table has it.
- **Tests.** `deployment/test_reissued_certificates.py::test_reissued_certificate_has_the_lifetime_of_an_enrolled_one`.
- **Cost.** None.
