# 7.175 Usage omits the time without a quorum

- **Found by:** the tester of the core, a model: under repeated quorum losses, `device_seconds` was 30% to 66% of what the boxes measured.
- **Reproduced** with three real agents whose trainers take 4 s, and four kills of the leader and a follower for 8 s. Two runs accounted 108 of 177 s and 110 of 153 s. Without the kills it was 99.4 of 99.1 s.
- **Cause:** Usage is in cluster time. A leader continues that clock from the moment at which it first read the last batch, which for a restarted coordinator is after the outage. The clock stood still for 11 to 13 s of each outage, 48 s in the second run.
- **Fix:** Two measurements bound each other. When a leader moves the wall-clock time forward, each lease that holds its slots records that step. At the release, the step counts as far as the box's timings exceed the leader's own measurement. Without timings, it counts if a later Hello listed the lease as running. The lease's deadline limits the total.
- **Rejected:** The wall clocks alone would charge clock errors, and the whole outage for a lease that ended during it. The box's timings alone would let any box charge a tenant without bound. Advancing cluster time by the wall clock would let a wrong clock expire leases.
- **Wrong guess:** That the box's timings lack the time for which it waited for the cluster. `train_seconds` does, but the three phases together cover the lease.
- **A lease that ends before its box reconnects** counted 0.7 of 8.1 s, because its release was dropped. A release can also be lost after it was written, with its worker's session, so a queue of unsent messages would not do. The box now repeats its last releases in its Hello. It needs no acknowledgment: capacity is reused only after a release, so at most as many as the box can hold are outstanding. Their timings also count the time for which a box was cut off, without any outage. Without timings, an upload counts the whole outage, since a worker without a leader takes no new one.
- **Limit:** Without timings, a lease that fails while its box is disconnected counts none of the outage, as for a box that vanished. A step under 2 s is committed only once such steps add up to that.
- **A wrong test:** It took `online_box_count` for proof of the reconnection, which a killed worker's session also satisfies. One run counted 0.7 of 11.1 s, as that limit predicts. The test now waits for the box's Welcome, and another ends its lease during the outage.
- **Tests:** `core/test_usage.py::test_lease_that_trains_through_a_loss_of_the_quorum_is_counted_in_full` and the three after it; `faults/test_usage_outage.py` on real processes.
