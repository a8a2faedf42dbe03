# 7.243 An overdue synchronous round leased too few boxes for a pooled sum

- **Found by:** a tester, a model, while looking for other causes like that of 7.233. `92ef98a` has it too.
- **Reproduction:** a task with `min_updates = 1`, `max_staleness = 0` and `round_seconds = 700`. Its three real agents are behind `min_sum_size = 3`, and connect after the round's end.
- **Symptom:** one box trained every 700 s, and the gateway dropped each update before a third arrived. There was no version after 4,300 s. With the boxes connected from the start, it published.
- **Cause:** past its end, the round gets only as many leases as it lacks updates. A held update counted until its lease's deadline, although it could not leave alone.
- **Fix:** such a round gets `min_sum_size - 1` further leases for each site that has some, but too few for a sum.
- **Rejected:** further leases for every site with `min_sum_size`, since most would be revoked at the seal.
- **Cost:** the further leases may go to other sites, and the seal revokes those that still run.
- **Test:** `tests/scheduling/test_overdue_rounds.py::test_round_gets_enough_simultaneous_leases_for_a_sum`, which failed before. The real run now publishes as soon as the three have trained.
- **Follow-up tester, a model:** Four overdue tasks, with `target_updates`, buffering or `min_updates = 4`, all finished on real sites with `min_sum_size` 3 and 2, of which one first lacked a box.
