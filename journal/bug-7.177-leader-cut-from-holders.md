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
