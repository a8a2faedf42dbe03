# 7.177: a leader that was cut off from two aggregators stalled a task

- **Found by** the core tester, a model.
- **Symptom.** With four aggregators, the leader alone lost its links to the two that held an acknowledged sum. The task
  published nothing in 70 s. Cutting the leader off completely did no harm.
- **Cause.** The leader resigned only below f+1 reachable aggregators (4.1). Workers read only from nodes that have a
  session with the leader, so nobody could read the sum.
- **Fix.** It also resigns if a blob has no reachable holder, while one of its holders asks a follower for a leader.
  The same doubling timeout applies. The check scans the blob records once a second.
- **Test.** `tests/api/test_isolation.py`. With six real agents and rounds of 14 s, the task published five versions in
  70 s.
- **Cost.** If no coordinator reaches a holder of every blob, they take turns. With each of the three cut off from two of four
  aggregators, the leader changed at least seven times in 150 s. A task whose blobs the first leader reached published 86
  versions, against 146 before. Before, neither holder of the other task's model reached the leader.
- **Follow-up.** A new tester, a model, cut each coordinator off from two of four aggregators. With overlapping pairs, one election sufficed. With disjoint
  pairs, there were ten in 330 s, the last after 83 s, and six tasks of 3 s rounds each published 66 to 94 versions. That rotation lasts as long as the fault.
