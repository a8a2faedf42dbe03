# 7.220 An agent did not start while its disk was still full

- **Found by:** a tester, a model, on real processes. The fix of 7.144 caused it, and no release has it.
- **Symptom:** An agent that was restarted on a full file system exited with a traceback, and so did not return once space was free. 92ef98a started.
- **Cause:** The full disk had left an incomplete egress entry, and opening the log wrote the newline that terminates it.
- **Fix:** That newline is written with the first entry, whose failure only keeps the box offline. A gateway's workers share the code.
- **Test:** `tests/agent/test_egress_log.py`, which failed first.
- **Real processes:** the restarted agent stayed offline, and trained again once space was free. Each acknowledged update had an entry.
- **Follow-up tester, a model:** A real agent that restarted on a full tmpfs stayed offline, and trained again once space was free. A gateway still exited: see 7.260.
