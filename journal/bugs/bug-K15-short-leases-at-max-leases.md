# K15 A task at max_leases with short leases misses the share (open)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** 0.81 simulated, with leases of 0.6 s.
- **Cause:** the task is owed `max_leases` slots at every instant, and may never hold more. The leader can grant the next lease only after it has heard of a release.
- **Fix:** none is in the scheduler, although [a schedule](../share-bounds.md#schedules) gives the test 0.913. Without queued grants, and with leases of `L` seconds and `g` seconds from the end of one to the start of the next, no schedule exceeds `L / (L + g)`. That is under 0.90 whenever `L < 9 g`. In the test, leases of 0.61 s start on ticks of 0.25 s, so the bound is 0.61 / 0.75 = 0.81, which the scheduler reaches.
- **Test:** `tests/scheduling/test_known_misses.py`, a strict expected failure: `short-leases-at-max-leases`.

Leases of 0.61, 1.11, 2.31 and 4.11 s give 0.812, 0.887, 0.924 and 0.967, each equal to that bound. More priority for a job at `max_leases` changed none of them.
Two other misses at `max_leases` are [fixed](bug-K1-generated-workloads.md), and that of [synchronous tasks](bug-K2-synchronous-share.md) is open.

[Queued grants](../queued-grants.md) raise the test's share to 0.883. A box trains each version once, so with 3.3 leases in a round most leases must be followed on another box, and only the leader can tell that box that the lease has ended.

The follow-up tester, a model, ran a task at `max_leases` on a real cluster with two failovers, and found [7.274](bug-7.274-suspended-at-max-leases.md).
