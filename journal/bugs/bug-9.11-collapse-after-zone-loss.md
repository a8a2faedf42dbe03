# 9.11: Three central machines collapse after a zone's loss

- **Found by** the review of release 0.5.0, by models.
- **Symptom and cause.** Those of K18 and K19: transfers cost the quorum, and slow receipts add sums.
- **Fix.** [The link budget](../narrow-links.md) keeps the quorum in a scaled run, and boxes stay with their gateways. The bug is open until a run at full size shows that.
- **Tests.** `faults/test_queued_links.py`, `transport/test_link_budget.py` and `aggregator/test_fallback_limit.py`.
