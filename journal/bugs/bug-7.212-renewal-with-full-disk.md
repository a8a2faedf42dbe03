# 7.212: an agent exited if a renewal's egress entry could not be written

- **Found by** the follow-up tester of the operator's fixes, a model.
- **Symptom.** With a full disk and a certificate older than 30 days, the agent exited at every start.
- **Cause.** The fix of 7.157 moved the entry out of the `try` block in which the fix of 7.144 had put it. Gateways share
  that code.
- **Fix.** The failure is logged, nothing is sent, and the renewal is repeated after a minute.
- **Tests.** `deployment/test_reissued_certificates.py::test_renewal_is_repeated_after_a_failed_egress_entry`, and a
  run with a real agent.
- **Cost.** None.
- **Follow-up.** A real agent whose egress log was over its file size limit kept running, and renewed once the limit was lifted.
