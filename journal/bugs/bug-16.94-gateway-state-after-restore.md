# 16.94 A gateway kept the state of the history before a restore

- **Found by:** the gateway developer, a model, from a lead.
- **Symptom:** A restore sets cluster time and the versions back. A gateway that kept running then:
  - held an earlier update that had no partner, and withheld its box's `Resolve`. A box with a residual or local tensors starts no training of that task without the answer;
  - held a sum for 150 s instead of 19, because its last send time lay ahead;
  - expected the updates of leases that had ended, so their version's sums were never full;
  - kept the lost version as the base of patches, and not the restored one.
- **Cause:** Each of these ends by a comparison of times or of versions. No answer was wrong: blob IDs are never reused, and the leader excludes a lease of another history.
- **Fix:** They compare the history in the lease's ID, and a send time is at most the present.
- **Test:** `tests/gateway/test_retained_state.py` and `test_superseded_updates.py`. The first symptom was also run on real processes.
- **Cost:** None.
