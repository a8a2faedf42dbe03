# 16.55 Small updates starve a task whose update needs most of a gateway's spool

Found by the backlog tester, a model. The fix of [K19](bug-K19-gateway-congestion.md) introduced it, and no release has it.

- **Symptom.** Six boxes had a gateway with `spool_budget_mb = 8`, and four tasks with updates of 0.4 MB. A fifth task, with updates of 6 MB, got no lease in 40 s. With release 0.5.0 it had 24 receipts in 20 s.
- **Cause.** A lease waits for a gateway whose spool can hold its update, but nothing reserves that space for it. Each small lease that ends is replaced with another.
- **Fix.** A job without a lease on the boxes of the site's gateways does not wait, so that update goes to the cluster's nodes. Its further leases still waited, so it missed its share. Now none waits unless a spool can hold two of its updates, since a sum of one saves the centre nothing.
  A site whose spools are too small for all tasks' entitlements still trains less.
- **Test.** `test_job_gets_leases_while_smaller_updates_hold_its_spool` in `leadership/test_gateway_congestion.py`.
- **Cost.** While a site's spools are full, the centre receives up to one upload at a time for each job of that site, and all uploads that exceed half a spool. This was not run at full size.
