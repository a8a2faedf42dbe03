# 9.11: Three central machines collapse after a zone's loss

- **Found by** the review of release 0.5.0, by models.
- **Symptom and cause.** Those of K18 and K19: transfers cost the quorum, and slow receipts add sums.
- **Fix.** [The link budget](../narrow-links.md) keeps the quorum, and boxes stay with their gateways. That left a share of 0.85 at full size, from [bursts of sums and the centre's reactions to them](../sum-bursts.md), which the links developer, a model, removed.
  [The last run](../full-size-after.md) kept every promise that it evaluated, with a share of 0.971 and 99,453 updates an hour. One version was 11.5 s late, against a target of 10, and etcd had one short election in the drain.
- **Cost.** A receipt behind a gateway takes about 5 s longer at the median in simulation, and a centre that is too slow for good is relieved up to a round later.
- **Tests.** `faults/test_queued_links.py`, `transport/test_link_budget.py` and `aggregator/test_fallback_limit.py`. For the bursts: `gateway/test_rules.py`, `leadership/test_gateway_congestion.py`, `storage/test_spare_copies.py` and `storage/test_slow_senders.py`.
