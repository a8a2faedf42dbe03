# 9.12: The quorum is lost with 300,000 boxes

- **Found by** the review of release 0.5.0, by models.
- **Symptom.** It was [lost twice without a fault](../full-size.md#the-second-attempt), and pausing 200 tasks delayed versions by 48 s.
- **Cause.** Not known.
- **Fix.** Open. That size has not been run since admission changed.
- **Tests.** None.
