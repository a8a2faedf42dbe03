# K4 Boxes that cannot suspend leases miss the share more often (open)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** 76 of 100 generated workloads kept the share, against 90 at `d384105`. On seeds 6000 to 6099, which no tuning used, 83 pass both before and after the latest fixes, and the mean, with each share limited to 0.93, rose from 0.904 to 0.910. **Seeds 6031 and 6033 fell from 0.91 to just under 0.90**, while two others rose above it. At `92ef98a`, 6031 kept the share with 0.905, and 6033 had 0.78. Both are strict expected failures.
- **Cause:** a box that a whole-box job has used goes to two leases that end at different times. A box also gave a job's slot away before its receipt, and a lease with a tight deadline did not fit beside a fixed slice.
- **Fix:** the last two causes, by the wait for a receipt and the later deadlines of [5.6](bug-5.6-large-task-arrives.md). The fixes of [K1](bug-K1-generated-workloads.md) help too, above all the expiry of old lags: it raised the mean of 12 marginal workloads from 0.871 to 0.891. The first cause remains.
- **Test:** `tests/scheduling/test_share.py`: `test_box_without_room_keeps_a_slot_until_the_receipt`, which failed first. `tests/scheduling/test_known_misses.py`, a strict expected failure: `whole-boxes-without-room`.
- **Cost:** a slot can idle for a few seconds after an upload, and 2.1% of the leases are revoked, in place of 1.8%.

On 18 workloads of 5.7 without room, 8 passed at first and 16 with both changes. Without the wait 13 passed. With later deadlines only for leases that
could not finish at all, 15 did. Crediting a victim's future surplus in the guard on revocations changed the mean by 0.002, and was dropped.

Preferring young victims across the fleet, and a cheaper wait for a job that needs all of its boxes, changed the mean of 18 misses by 0.002 or less.

Letting a synchronous job's last start replace another offer on such a box lowered seed 24 from 0.90 to 0.84, and was dropped.

Next: when a lease starts beside another, prefer the job that ends at about the same time, while a whole-box job lags.

The follow-up tester, a model, read both regressions. In 6031, a whole-box job with short leases needs about 12 s more lag than the others to win a box. Counting such a job's lag above 16 s twice gave 0.903, but left `whole-boxes-without-room` at 0.837 and seed 24 at 0.870. There was no time to try it on the seeds that pass, so it is not in the scheduler. In 6033, the worst window ends 90 s after the task's entitlement rises 3.5 times, as in `raised-weight`.

Seed 24 had [a task that could never publish](bug-K1-generated-workloads.md#a-task-that-could-never-publish), and rose from 0.897 to 0.931. Three further designs [failed](../share-traces.md#what-failed) on the other cases.
