# 7.30 A trainer's forked child answers the agent

- **Found by:** the tester of clients and connectors, a model.
- **Symptom:** Every lease failed with `SystemExit` when a forked child called `sys.exit(0)`.
- **Cause:** The child unwound into the request loop, which caught the exception and replied on the inherited socket.
- **Fix:** In a forked child the loop lets an exception end the process, as in any Python program. A child that returns
  from the trainer's code exits, and so writes no update.
- **Tests:** `tests/agent/test_process_limits.py`: `test_forked_child_does_not_answer_the_agent`, which failed before
  the fix.
- **Cost and limits:** None.
