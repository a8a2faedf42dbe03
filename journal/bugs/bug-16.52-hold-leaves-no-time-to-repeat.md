# 16.52 A small update's longer hold left no time to repeat it

- **Found by:** the receipts' tester, a model, with real agents.
- **Symptom:** A synchronous task had leases of 14 s and rounds of 45 s, and its worker was paused 9 s after three uploads. In both runs, boxes missed their deadline and trained again,
  and the version came after 60 s. Before the longer hold, the receipts had arrived by then. No acknowledged update was affected.
- **Cause:** The hold left a third of the time until the deadline for a repetition, here 10 s or more. A box needs up to 26 s to give up a silent worker.
- **Fix:** The extension ends 30 s before the lease's deadline.
- **Test:** `test_small_update_waits_longer`.
- **Cost:** An update within 30 s of its deadline has the hold of a large one, so a synchronous task with short rounds makes as many sums as before the longer hold.
