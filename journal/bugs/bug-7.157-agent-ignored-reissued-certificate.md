# 7.157: a running agent or gateway ignored a reissued certificate

- **Found by** a tester, a model, by reading.
- **Symptom.** It kept presenting the old certificate, but took the expiry from the new file, so it also stopped trying
  to renew.
- **Cause.** Only its own renewal loaded the file.
- **Fix.** It compares the file with the loaded certificate every minute. An unreadable file is logged, and the loaded
  certificate stays in use.
- **Tests.** `deployment/test_reissued_certificates.py::test_running_agent_loads_a_reissued_certificate`, and a run with
  a real agent.
- **Cost.** One read of the file each minute, instead of each hour.
