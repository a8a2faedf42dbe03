# 16.96 An action that failed with `no_quorum` took effect, and the error did not say that it might

- **Found by:** the lead developer, a model, from a tester's lead, on real processes.
- **Symptom:** Two of three nodes were paused just before `pause_task`. The call failed with "cannot reach a leader that has a majority; try another coordinator". When they continued, the task was paused, in three of three runs.
- **Cause:** The leader had applied the action, and committed it once the quorum returned. The client reported only its last attempts, which had been refused at once. Only `docs/api.md` said that the outcome is unknown.
- **Fix:** The client remembers whether any attempt of an action ended without a decision. Its final error then says that the action may still take effect. No protocol can make that outcome certain during the outage.
- **Test:** `client/test_failover.py::test_failed_action_says_whether_it_may_take_effect`.
- **Cost:** None.
