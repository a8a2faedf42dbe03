# 7.228: a broken link of the leader and one full disk stopped every task

- **Found by** the core tester, a model, from the code. The follow-up tester, a model, reproduced it.
- **Symptom.** The leader lost its link to one of three aggregators, and another's disk was full. Nothing was published in
  50 s, whether that disk was the leader's own or a separate aggregator's.
- **Cause.** A full disk still lists its blobs, so the leader counted f+1 nodes and did not resign.
- **Fix.** A node that reports failed stores does not count. The leader resigns only if a node that it lacks asks a
  follower, so full disks alone cause no election.
- **Test.** `test_leader_resigns_if_stores_fail_and_another_node_reaches_a_follower`. On real processes, the task resumed
  within 20 s.
- **Follow-up.** A new tester, a model, only read it, for elections without a broken link. It found none.
  Another, on real processes, saw no election for a full disk alone, and one with a cut link too. The longest gap between versions was 8 s.
