# 7.64 A hung import takes a full box from its working trainers

- **Found by:** the tester of the agent's fixes, a model. A regression; `92ef98a` does not have it.
- **Symptom:** On a box with one slot and no suspension, another trainer's hung import left a task 4 and 5 versions in
  50 s, against 40 at `92ef98a`.
- **Cause:** Since the fix of 3.11 a check holds a process for a time slice that doubles. It started again after every
  lease.
- **Fix:** A check that is preempted while a lease runs waits for four of its time slices.
- **Test:** `tests/agent/test_process_limits.py::test_hung_check_backs_off_after_it_has_delayed_a_lease`, which failed
  before the fix.
- **Second fix:** A check that would delay a lease is exempt from the process limit while the exempt checks together
  hold under 250 MB, without mapped files. One that grows past that is counted again, or killed and repeated.
  `test_lease_does_not_wait_for_a_hung_check` failed before it; see also
  `test_check_that_grows_beyond_the_process_limit_restarts_within_it`.
- **Cost:** Up to 250 MB beyond the box's trainers, measured four times a second. A slow, large import is offered later
  on a full box.
- **Rejected:** If leases always preempt a check, a busy box never offers a slow trainer. If they preempt only one that
  uses no CPU, that holds for an import that waits for a server. An exemption of any size brings back 3.11.
- **Third fix:** The exemption extends to a fifth of the available memory, for a check without an open GPU. The test's
  260 MB case was a strict xfail, and passes with 2 GB available.
- **Limit:** Without that memory a lease can wait for the time slice. A hung import cannot be told from a slow one, which
  needs its memory for its whole duration. With the first fix alone, the task got 29 versions in those 50 s (one run).
- **Fourth fix:** The agent can kill an exempt import at any poll, so its size matters less than the memory that is left. It is
  also exempt while 1 GB for each compute unit, and at least 4 GB, stays available. The limit above remains only below that,
  over 8 GB, or with an open GPU. `test_large_hung_check_is_exempt_until_the_headroom_is_used` has mocked sizes, and no real
  import of gigabytes was run. A lease that allocates the whole headroom within 0.25 s can meet the import's memory.
