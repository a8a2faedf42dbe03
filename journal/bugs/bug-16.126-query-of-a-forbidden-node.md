# 16.126 A site's first gateway with `min_sum_size` stalled its tasks with local tensors

- **Found by:** a tester of the fixes, a model, on real processes.
- **Symptom:** No fault. The gateway links while the site's boxes await receipts from the cluster's nodes. One such receipt came 120 s late, and meanwhile the box's five later leases of that task expired, so it had no version. In a repetition, four updates had no answer after 22 s; with the fix, all three had one within 7 s.
- **Cause:** A node refuses such a site's boxes with `unavailable`, so the box repeated its `query`. The wait had begun without the rule, so it also extended the lease by its limit: 120 s, or a longer round. Only then came the `resolve`. Since 0.5.0, a lease with local tensors waits for the previous receipt.
- **Fix:** A box that must use a gateway no longer repeats a query at a node, as after a restart. It sends the `resolve` once it cannot repeat the upload.
- **Remaining:** A round that already has some of the site's updates stalls if the other boxes are fewer than `min_sum_size`, as in 4.11.
- **Test:** `agent/test_redelivery.py::test_only_gateways_are_queried_once_the_site_requires_them`.
- **Cost:** The `resolve` gives up an update that its node has not yet committed, and the box trains it again.
