# 16.93 A gateway kept used evaluations, and evicted waiting ones

- **Found by:** the gateway developer, a model, from a lead. Shown in process only.
- **Symptom:** With `min_sum_size`, a worker kept every evaluation up to 50,000 of them or 8 million values, outside its memory budget. It then dropped the oldest, also one that still waited for its partners. That mean timed out, and all its boxes evaluated again.
- **Cause:** Only the limits removed an entry. One box could also reach them alone. No value was wrong, since a mean with a missing member is not sent.
- **Fix:** An evaluation is freed 5 minutes after a mean last took it, or after a day if none did. At a limit, taken ones go first, and then those of the box that has the most.
- **Test:** `tests/gateway/test_retained_state.py`.
- **Cost:** A mean that waits for over a day, or is repeated after a longer outage than 5 minutes, needs new evaluations.
