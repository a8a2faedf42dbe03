# 7.234: a node with a long round trip kept a task's work

- **Found by** the core tester, a model.
- **Symptom.** The round trip between one of three nodes and the others rose to 3 s. In two runs, a task with rounds of
  1 s that used this node was delayed by 41 and 43 s, and leases that uploaded to it expired. One aggregation of 4 kB took
  26 s.
- **Cause.** Delayed heartbeats still arrive at their usual interval. The one gap at the start extends the timeout between
  workers to 5 s for 30 s, so each of the node's requests succeeds, slowly. It was excluded only once that timeout was 2 s
  again and its stores failed.
- **Fix.** A worker's frames repeat the time of the leader's last one. A node is slow once its round trips exceed 1.5 s for 5 s,
  unless it has a queue or a backlog, or most nodes' round trips are long too. Each exclusion doubles the 5 s, so work that
  fills each node's link cannot move for ever.
- **Rejected.** A shorter timeout for aggregations would move the rounds of an overloaded cluster back and forth.
- **Real processes.** One run each, and the last three before stalls were discounted. With the reducer delayed, the exclusion came after 7 s instead of 43 s, and the longest gap was 5 s
  instead of 27 s. No node was excluded with 210 boxes on a saturated machine, although one worker ran for only 0.1 s of each 1.3 s.
  With every aggregator's uplink saturated and a queue of 1.3 s, the rule excluded none. With 2 s it excluded one for 9 s. Both cases
  published at most one version with or without the fix, so they show little.
- **Test.** `leadership/test_aggregation_dispatch.py`. Its expected failure gave the leader no sign of a delay, so
  `test_round_leaves_a_reducer_with_a_long_round_trip_until_it_recovers` replaces it, with 6 s instead of 20 s.
- **Cost.** A trailing field in each worker frame, which earlier releases ignore.
- **Limits.** A shorter round trip excludes no node: at 1.2 s, rounds of 1 s took 6 to 8 s. Nor does one of two aggregators' delay.
- **Follow-up.** A new tester, a model, used real processes, and found 7.289 and 7.290. At `time_scale` 10, pauses of a worker excluded no node, a paused
  leader was replaced, and a round trip of 3 s was excluded after 7 s. With a third node dead, the excluded one still stored copies. Clock steps of 600 s excluded none.
  The new test is stricter than the expected failure, except that it supplies the round trip.
  With 800 kB/s uplinks and a queue of 1.3 s, real agents published 5 versions of 4 MB in 100 s. The earlier stall came from the harness: its proxy
  acknowledged megabytes that it had not delivered, and its boxes gave up on uploaded updates at their deadline.
