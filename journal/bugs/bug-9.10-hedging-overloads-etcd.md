# 9.10 Hedged requests caused `no_quorum`

- **Found by:** a model that reviewed the limits.
- **Symptom:** With a round trip of 170 ms and 0.8 MB/s, the etcd client made 18 appends in 12 s, and 112 with a hedge delay of 1 s.
- **Cause:** Every request was repeated each 0.15 s, whatever the usual latency, and etcd replicates a duplicate's payload before its comparison fails. After 1.5 s the leader then discarded its state.
- **Fix:** The delay is twice the measured latency, from 0.15 to 0.6 s. Before a write over 4 KiB is repeated, an empty proposal must overtake it, which shows that it is lost. An append waits up to 10 s while its member has a leader and still has the expected head. A node logs etcd's elections and slow syncs.
- **Rejected:** One outstanding duplicate. Both attempts can precede an election's end, and the write then never commits.
- **Tests:** `tests/consensus/test_hedging.py`, whose model of a narrow link gave `no_quorum` before the fix, `test_slow_append_outlasts_its_timeout_unless_the_epoch_is_over` and `tests/consensus/test_output.py`. The review's experiment was not repeated.
- **Cost:** After an election, a large write takes one more round trip and 30 ms, and on a slow link an attempt can come 0.6 s later. While etcd has a leader but commits nothing, callers wait for their own timeouts instead of getting `no_quorum` after 1.5 s.
