# 1.13: a disk from before a restore outranked current ones

- **Found by** the operations tester, a model.
- **Showed** as a cold start without a quorum, after which `cluster recover` brought back the discarded state.
- **Cause.** A restored cluster had the generation and the etcd IDs of the old one, whose Raft terms were higher.
- **Fix.** A restore writes a new history ID, as in [1.17](bug-1.17-interrupted-recovery.md), which is also part of
  etcd's cluster token. A rejoining node copies it from a voter. A disk of another history counts as empty.
- **Test.** `test_disk_from_before_a_restore_counts_as_empty` fails at 92ef98a.
- **Cost.** A rejoin needs the answer of one voter's supervisor. A restore by an earlier release left no ID, so an
  image from before it still cannot be recognized.
