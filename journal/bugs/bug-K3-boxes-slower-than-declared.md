# K3 Boxes that are slower than declared give a share of 0.40 (open)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** the synchronous task of `unreliable-declarations` got 0.40. It now gets the same.
- **Cause:** the entitlement uses declared speeds. The links of 40% of the sites fall to 0.3 of their rate, and a lease there no longer fits a round.
- **Fix:** none. [Extending the round](bug-5.4-equal-synchronous-tasks.md) gained nothing: the task already needs every box in each round, so a longer round loses on the fast boxes what it gains on the slow ones. A second design extended every round from the slowdown on by a fixed factor. Factors of 1, 1.25, 1.5, 1.75 and 2 gave simulated shares of 0.50, 0.63, 0.71, 0.71 and 0.73. It is not in the scheduler.
- **Test:** `tests/scheduling/test_known_misses.py`, a strict expected failure: `boxes-slower-than-declared`.

Leases that are known to expire would raise the device time and train nothing, so the scheduler grants none. A third design extends a round whenever the added leases give more than its last round's share. It is in the scheduler, since it helps [other synchronous tasks](bug-K2-synchronous-share.md), but here it gives 0.51 in place of 0.50 on the test's small fleet and the same 0.40 on the whole one.

While the links stay slow, [no schedule exceeds 0.78](../share-bounds.md#synchronous-tasks-on-slow-boxes-k3). Submission and `task status` warn of it, and name `max_staleness`.
