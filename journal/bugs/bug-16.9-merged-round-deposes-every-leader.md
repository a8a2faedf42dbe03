# 16.9: One sealed round of a large merged job deposed every leader in turn

- **Found by** the limits tester, a model.
- **Symptom.** 64 members, 12,000 boxes and a sample count for each member: 38 leader changes in 140 s, no version, and no receipt for any tenant.
- **Cause.** A round held one object for each member and update, and several steps visited them all on the event loop. The members' manifests alone took 3 s and
  made an order of 98 MB. The heads' rules, the statistics, a publication, a reopening and the last part of a cell did the same. A split read every lease twice for
  each group, and each group kept every member's weights. The sealed round is committed state, so each successor repeated the step.
- **Fix.** From cluster version 5 a round keeps these values in a `MemberTable`: one matrix of bytes, whose fields are as narrow as their values allow. The same table
  is in the snapshot, in a cell's part and in the order. `HeadWeights` computes on its columns, with sequential or exact sums, so its results are those of the earlier
  loops on every replica. The worker derives the members' manifests in a thread. A split reads the leases once, and gives each group its own columns.
  Entries of version 4 are read into the same matrix, so a round can span the raise without a conversion.
- **Rejected on paper.** Running totals cannot follow a discarded sum or a changed staleness without a recount, and leave the objects in snapshots, parts and orders.
  Moving only the manifests leaves the replicas' work.
- **Tests.** `core/test_large_merged_rounds.py` counts executed lines and bytes. Its 8 tests of bounds failed before: one step ran 1,546 lines for each update at
  64 members, and 58 at 2. `core/test_head_weights.py` compares the values with those of each member's own entries. The script had no leader change.

CPU seconds for 64 members and 12,000 updates, from single runs on a shared machine:

| Step | Version 5 | Version 4, with upgraded workers |
| --- | --- | --- |
| The order (6.6 MB) | 0.10 to 0.17 | 0.41 |
| Publication | 0.07 | 0.38 |
| Encoding a snapshot | 0.02 (9.5 MB) | 0.04 (22 MB) |
| A split into 64 with 12,000 running leases | 0.16, and 1.03 before its own fix | not measured |
| The manifests, on the worker | 1.3 to 2.5 in both | |

- **Cost.** New trailing fields in `Round`, `AggregateRound` and the extended part. The worker has the manifests' work.
- **What remains.** While any node's worker runs 0.5.0, the leader still writes the manifests, because that worker stores them as they are. A split into 64
  jobs copies the round's entries and boxes 64 times, with equal counts too: until they publish, a snapshot is 142 MB, and takes 0.46 s to encode and 3.2 s to load.
