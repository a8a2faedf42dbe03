# 1.6: a family's configs exceeded the agent's frame

- **Found by** the tasks tester, a model.
- **Symptom.** Agents disconnected repeatedly, which also interrupted other tenants' tasks.
- **Cause.** Each request was bounded, but not the sum of a job's configs, nor a config that grows by patches.
- **Fix.** `core/tasks/spec_limits.py` bounds a job's configs and tensor patterns at 3.5 MB, pending changes included.
  Submission, change and resumption check it. The passage to format 3 pauses members of a stored job until it fits.
- **Measured.** The API now refuses the script's 15th member. With 14 members, 3.4 MB, three real agents stayed online
  and the family published.
- **Tests.** `core/test_spec_limits.py`.
- **Cost.** A job with 3.5 to 4.2 MB of settings, which an agent could read, is refused too.
- **Without the fix.** Removing any one of the three checks, or the pause at the upgrade, fails one test.
