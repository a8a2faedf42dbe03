# 7.234: a node with a long round trip keeps a task's work (open)

- **Found by** the core tester, a model.
- **Symptom.** The round trip between one of three nodes and the others rose to 3 s. In two runs, a task with rounds of
  1 s that used this node was delayed by 41 and 43 s, and leases that uploaded to it expired. One aggregation of 4 kB took
  26 s.
- **Cause.** Delayed heartbeats still arrive at their usual interval. The one gap at the start extends the timeout between
  workers to 5 s for 30 s, so each of the node's requests succeeds, slowly. It is excluded only once that timeout is 2 s
  again and its stores fail. An aggregation moves after 60 s.
- **Not fixed.** A shorter timeout for aggregations would move the rounds of an overloaded cluster back and forth. The
  leader would have to compare the workers' round trips, which it does not measure.
- **Test.** `test_round_of_1_kb_leaves_a_reducer_that_needs_over_20_s_while_others_are_idle` is expected to fail.
