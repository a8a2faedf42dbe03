# 7.64 A hung import takes a full box from its working trainers

- **Found by:** the tester of the agent's fixes, a model. A regression; `92ef98a` does not have it.
- **Symptom:** On a box with one slot and no suspension, another trainer's hung import left a task 4 and 5 versions in
  50 s, against 40 at `92ef98a`.
- **Cause:** Since the fix of 3.11 a check holds a process for a time slice that doubles. It started again after every
  lease.
- **Fix:** A check that is preempted while a lease runs waits for four of its time slices.
- **Test:** `tests/agent/test_process_limits.py::test_hung_check_backs_off_after_it_has_delayed_a_lease`, which failed
  before the fix.
- **Cost:** A slow import is offered later on a full box. A lease can still wait for a whole time slice, because a slow
  import cannot be told from a hung one.
- **Still open:** That wait; `test_lease_does_not_wait_for_a_hung_check` is a strict xfail. The task now gets 29
  versions in those 50 s (one run).
