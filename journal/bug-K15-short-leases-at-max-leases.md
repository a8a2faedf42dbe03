# K15 A task at max_leases with short leases misses the share (open)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** 0.81 simulated, with leases of 0.6 s.
- **Cause:** the task is owed `max_leases` slots at every instant, and may never hold more. The leader can grant the next lease only after it has heard of a release.
- **Fix:** none is possible in the scheduler. With leases of `L` seconds and `g` seconds from the end of one to the start of the next, no schedule exceeds `L / (L + g)`. That is under 0.90 whenever `L < 9 g`. In the test, leases of 0.61 s start on ticks of 0.25 s, so the bound is 0.61 / 0.75 = 0.81, which the scheduler reaches.
- **Test:** `tests/scheduling/test_known_misses.py`, a strict expected failure: `short-leases-at-max-leases`.

Next: a grant that a box queues behind its running lease would remove the gap. It needs a change of the box protocol, and of the rule that a box holds one lease of a task.
