# 16.56 A cut-off leader answered a read with `overloaded`

- **Found by:** CI, once, in `faults/test_injector.py::test_cut_off_leader_refuses_reads_while_the_majority_publishes`.
- **Cause,** from the code: A read that finds the batch full waits for the next one, for up to 2 s. Since a leader outlasts an outage of the quorum, it can take 3 s to give up an append. The read's timeout then blamed other reads.
- **Fix:** A read that times out behind an append of over 1.5 s fails with `no_quorum`, which its coordinator repeats until it has a leader or knows none.
- **Test:** `api/test_admission.py::test_read_that_times_out_behind_a_stalled_append_names_the_quorum`. The real case was not reproduced.
- **Cost:** While appends are that slow, a read is refused after the forwarding timeout instead of 2 s.
