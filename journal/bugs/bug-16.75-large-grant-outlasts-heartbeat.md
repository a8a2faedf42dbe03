# 16.75 A large grant on a slow link outlasted the heartbeat

- **Found by:** the tester at the limits, a model, as a lead. The status developer, a model, confirmed it in a test, not on real processes.
- **Symptom:** A merged job's grant can have 3.5 MB. If it took longer than the heartbeat's timeout of 8 s, the agent closed the connection as silent.
- **Cause:** The echo waits behind the grant, and only a whole message counted as a sign of the worker.
- **Fix:** Any received byte cancels the timeout. The agent keeps sending heartbeats meanwhile, and still leaves if the bytes stop.
- **Test:** `agent/test_control_timeout.py::test_large_message_on_a_slow_link_is_no_silence`, seen failing.
- **Cost:** None. A worker still closes a connection that has 3 MiB unread twice over, so two such grants at once can end a slow box's connection. That was not run.
