# 3.9 A trainer's descendants outlive its lease or its agent

- **Found by:** the agent tester, a model.
- **Symptom:** Workers of a killed agent kept computing. A child with its own process group and environment was neither
  suspended nor killed.
- **Cause:** Descendants were inferred from the process group and an environment variable, which a child can leave and
  drop. After the agent's death, cleanup depended on a thread of the trainer.
- **Fix:** Each trainer runs below a subreaper (`runtime/process_trees.py`), outside the sandbox, so parent links find
  every descendant. The subreaper kills them when the trainer or the agent exits. Signals go to whole process groups,
  until a scan finds nothing new. The same mistake let a successful lease leave processes and threads running: a trainer
  that leaves a process is now killed with it, and an idle trainer is stopped.
- **Tests:** `tests/agent/test_process_limits.py`: `test_daemon_is_suspended_and_ends_with_its_lease`,
  `test_descendants_end_when_the_agent_is_killed` and
  `test_idle_trainer_is_stopped_and_keeps_the_children_of_its_import`. All failed before the fix.
- **Cost and limits:** One small Python process for each trainer. A trainer that keeps workers which it started in a
  lease is imported again for the next. If the subreaper itself gets SIGKILL, a daemon that had already left both its
  parent and its session survives. A descendant that runs as another user cannot be signalled.
