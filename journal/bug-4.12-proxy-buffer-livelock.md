# 4.12 Behind a buffering proxy, a gateway resent its sums indefinitely

- **Found by:** the sites tester, a model.
- **Symptom:** Eight 8 MB sums on a 20 Mbps link were sent again and again.
- **Cause:** The proxy's buffers held over 5 s of data, and the node was silent while it received, so the gateway timed out after its last byte.
- **Fix:** The node sends `pending` as bytes arrive.
- **Test:** `tests/gateway/test_partial_failures.py:test_node_reports_progress_while_a_sum_arrives`.
- **Cost:** None.
