# 7.175 Usage omits the time without a quorum

- **Found by:** the tester of the core, a model: under repeated quorum losses, `device_seconds` was 30% to 66% of what the boxes measured.
- **Reproduced** with three real agents whose trainers take 4 s, and four kills of the leader and a follower for 8 s. Two runs accounted 108 of 177 s and 110 of 153 s. Without the kills it was 99.4 of 99.1 s.
- **Cause:** Usage is in cluster time. A leader continues that clock from the moment at which it first read the last batch, which for a restarted coordinator is after the outage. The clock stood still for 11 to 13 s of each outage, 48 s in the second run.
- **Not changed in the code.** The leases' training, 108 and 116 s, is about what was accounted; for the rest they waited for the cluster. Usage is defined by the leader's clock, and omits a total outage in the same way. The documents named only a total outage, and now name this case.
- **Rejected:** Adding the difference of two leaders' wall clocks would charge clock errors, and the whole outage for a lease that ended during it. A box's own timings are optional, and its release is dropped while it is disconnected.
- **Test:** `test_lease_that_trains_through_a_loss_of_the_quorum_is_counted_in_full` is expected to fail.
- **Attempt (a tester, a model):** Counting at least the release's `train_seconds` passes that test, but was not kept. Any box could then charge a tenant without bound, and it would not change the real runs, whose missing time was waiting and not training.
