# 7.74 A released gateway disconnected a box with a merged lease from a node

- **Found by:** the tester of sums, a model. The fix of 2.2 introduced it, and no release has it.
- **Symptom:** A box moved to a gateway of `92ef98a` during a merged lease. Its evaluation was refused as malformed and lost, and the box was disconnected.
- **Cause:** The grant permitted `member_sample_counts`, but the worker that receives the message need not be the one that sent the grant.
- **Fix:** A `welcome` has `accepts_member_sample_counts`. Without it, the box omits the counts from its evaluation and from an upload to that worker or a gateway.
- **Test:** `tests/agent/test_earlier_worker.py`.
- **Cost:** Such a lease gives every member the box's largest count, like the leases that this gateway grants.
- **Failed attempt:** Omitting them from every upload also changed the head weights of one that still went to its node.
