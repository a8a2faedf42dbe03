# 9.11: Three central machines collapse after a zone's loss

- **Found by** the review of release 0.5.0, by models.
- **Symptom and cause.** Those of K18 and K19: transfers cost the quorum, and slow receipts add sums.
- **Fix.** [The link budget](../narrow-links.md) keeps the quorum, and boxes stay with their gateways. That left a share of 0.85 at full size, from [bursts of sums and the centre's reactions to them](../sum-bursts.md), which the links developer, a model, removed.
  [The last run](../full-size-release.md) kept every promise that it evaluated, with a share of 0.968, 99,083 updates an hour and a longest lag of 9.1 s. The run before it had 11.5 s, against a target of 10.
  The bug is open for that margin, and for one short election of etcd in each run. In the last, four fsyncs of the only follower took 1.8 s, on the disk that also holds the spool. The leader stayed. No fix of that was tried.
- **Cost.** A receipt behind a gateway takes about 5 s longer at the median in simulation, and a centre that is too slow for good is relieved up to a round later.
- **Tests.** `faults/test_queued_links.py`, `transport/test_link_budget.py` and `aggregator/test_fallback_limit.py`. For the bursts: `gateway/test_rules.py`, `leadership/test_gateway_congestion.py`, `storage/test_spare_copies.py` and `storage/test_slow_senders.py`.
