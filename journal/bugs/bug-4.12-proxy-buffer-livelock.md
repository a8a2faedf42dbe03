# 4.12 Behind a buffering proxy, a gateway resent its sums indefinitely

- **Found by:** the sites tester, a model.
- **Symptom:** Eight 8 MB sums on a 20 Mbps link were sent again and again.
- **Cause:** The proxy's buffers held over 5 s of data, and the node was silent while it received, so the gateway timed out after its last byte.
- **Fix:** The node sends `pending` as bytes arrive, and wakes up for every 32 KiB. The first attempt kept the usual low-water mark of megabytes, and the script still failed.
- **Test:** `tests/gateway/test_partial_failures.py:test_node_reports_the_arrival_of_a_small_part_of_a_large_sum`.
- **Cost:** More wake-ups for a slow sum; not measured.
