# 9.2 Evaluations with arrays livelocked the log

- **Found by:** the overload tester, a model.
- **Symptom:** 3,000 boxes each reported 4,096 values, with 100 Mbit/s between the nodes. There were 13 leader changes in 91 s, another task got no receipt, and 18 evaluations were committed.
- **Cause:** A batch was bounded only by CPU time, and a frame by 8 MiB. The head moved only with a batch's last chunk, so the followers saw no progress. The workers then sent the same frames to the successor.
- **Fix:** A batch admits 512 KiB, and a frame has about 200 KiB. Each part of a large append writes the head. A worker defers evaluations behind other boxes' reports, with 512 KiB of them uncommitted. It pauses them after a slow append. Counts are logged as integers. See [admission](../admission.md).
- **Tests:** `test_batch_admits_a_bounded_number_of_bytes`, `test_each_part_of_a_large_append_shows_progress` and `tests/aggregator/test_report_queue.py`. The script now gives no leader change, 220 of 227 receipts and all evaluations.
- **Cost:** A worker commits at most 512 KiB of evaluations in each round trip to the leader. At 40 Mbit/s, the pauses leave about 10 evaluations of 36 KB a second. Two link frames gain a trailing field. At 10 Mbit/s, elections remained. With [a leader that outlasts etcd's](../narrow-links.md), one run of 61 s with counts had no leader change, and 130 of 152 receipts; fractions were not run again.
