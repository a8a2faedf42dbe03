# K15 A task at max_leases with short leases misses the share (open in part)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** 0.81 simulated, with leases of 0.6 s, and 0.883 with [queued grants](../queued-grants.md).
- **Cause:** the task is owed `max_leases` slots at every instant, and may never hold more. Only a queued successor avoids the wait for the leader, and a box can have one only if a version appears during its lease.
  The scheduler missed those chances in two ways. It moved a quarter of them to another box, although a lease that is shorter than a round ends its chain by itself. It also never decided again if the version appeared after its last decision.
- **Fix:** the first lease of a chain never rotates, and a publication has the job's leases decided again. That gives 0.913, as [the offline schedule](../share-bounds.md#schedules) does, and 10,800 updates an hour for 10,440.
  A first version of the rotation's change gave 0.912 alone, but took a workload with leases of 0.77 s and rounds of 1 s from 0.847 to 0.830. With both changes that has 0.889.
- **Test:** `test_task_at_max_leases_with_three_leases_in_a_round_keeps_its_share` in `tests/scheduling/test_successors.py`.
- **Cost:** that workload published 348 versions in place of 489, from 1,394 leases in place of 1,327.
- **New seeds:** of 16 workloads with leases of 0.5 to 2.5 s and rounds of 1 to 5 s, 10 pass both before and after. Five rose, by up to 0.04, one fell from 0.911 to 0.902, and the mean rose from 0.909 to 0.914.
- **Open:** a box trains each version once, so all other leases are followed on another box, which only the leader can tell that the lease has ended. With leases of `L` seconds and `g` seconds from the end of one to the start of the next,
  those get `L / (L + g)`, which is under 0.90 whenever `L < 9 g`. `very-short-leases-at-max-leases` in `tests/scheduling/test_known_misses.py` is a strict expected failure.

More priority for a job at `max_leases` changed nothing. Two other misses at `max_leases` are [fixed](bug-K1-generated-workloads.md), and that of [synchronous tasks](bug-K2-synchronous-share.md) is open in part.

The follow-up tester, a model, ran a task at `max_leases` on a real cluster with two failovers, and found [7.274](bug-7.274-suspended-at-max-leases.md).
