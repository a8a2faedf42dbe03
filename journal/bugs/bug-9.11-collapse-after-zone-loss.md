# 9.11: Three central machines collapse after a zone's loss

- **Found by** the review of release 0.5.0, by models.
- **Symptom and cause.** Those of K18 and K19: transfers cost the quorum, and slow receipts add sums.
- **Fix.** [The link budget](../narrow-links.md) keeps the quorum in a scaled run, and boxes stay with their gateways. [At full size](../full-size-after.md) the collapse is gone: the leader and the gateways' boxes stayed, and every task published. The bug is open for the share of 0.85, and for three short elections of etcd.
- **Tests.** `faults/test_queued_links.py`, `transport/test_link_budget.py` and `aggregator/test_fallback_limit.py`.
