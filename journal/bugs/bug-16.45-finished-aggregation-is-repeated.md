# 16.45 A new leader had finished aggregations computed again

- **Found by:** the time tables of `consortium` at full size, by a model.
- **Symptom:** After each of two failovers, three large rounds ran a second time, for up to 19 s, and stored up to 1 GB on saturated links.
  `benchmarks/publication.py --fault failover` sent 3,713 MB for six versions instead of 1,840.
- **Cause:** A worker's hello listed only running aggregations, and the worker ignored only a repetition of a running one. A result that awaited its commit was neither,
  and a new leader orders a round before it reads the reports that are sent again. An aggregation also continued after another worker's result was published.
- **Fix:** A worker keeps each job's last result for 30 s under a leader, and lists it in its hello. It answers an order that a new link repeats with that result. A repetition on the same link
  follows a refusal, and is computed. An aggregation stops when one of its sums is deleted. Compositions and a cell's parts follow the same rule.
- **Rejected:** Ignoring the order until the result's commit. One frame can have both the commit and the order, and the worker cannot tell that from a refusal, which would then wait for 60 s.
- **Test:** `tests/aggregator/test_repeated_orders.py`.
- **Cost:** The log can have a result twice. The state machine discards the second, as it does in 0.5.0.
