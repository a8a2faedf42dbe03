# 2.7 A flipped bit in one etcd database changed a version

Fixed; the last section has the current design. Found by the storage tester, a model.

**How it showed.** One bit of an update's weight was flipped in one node's database. That node led after a restart,
and published the wrong mean. With only a checksum on batches, its coordinator crashed in a loop instead. A flipped bit in
the head's index made a coordinator lead without a committed batch.

**Cause.** etcd checksums its WAL but not its database, and a coordinator reads its own member. Each member also
evaluates a transaction's comparisons on its own copy, so a takeover can succeed on a corrupt member alone.

**Fix.**
- Batches and snapshots of format 3 have a checksum. The head has one too, in a JSON field that earlier releases ignore.
- A wrong chunk header gives a wrong checksum or a gap. A gap that a reload does not close counts as corruption.
- No checksum covers etcd's keys and revisions, so a takeover needs a second member with the same head and generation.
- After any of these, the coordinator reloads from the next member. Only when that replay reaches the head does it mark
  its own member, so a log that nobody can read, such as one of a later format, discards no disk.
- The supervisor moves etcd's leadership to the intact member, because learners copy the leader's database. It removes the
  marked member under the membership lock once the others have a quorum, and rejoins.

**Test.** `tests/consensus/test_corruption.py` flips a bit in a real database: in a batch, a chunk header, a snapshot, the
head's index and the head's key. The batch, snapshot and index cases were run without the fix, and failed.

**Cost.** One more Raft round in each takeover, which needs the client ports of two members. A coordinator that meets a
later format logs that and retries, and no longer exits.

## Records that no coordinator reads

**How it showed.** On real processes, a flipped bit in its member's node list made a node exit as removed. A member with
an unread flip was never replaced, and a node that rejoined copied it from etcd's leader.

**Fix.**
- `scrub.py` compares the members: the head, the snapshot record, the node list, the lock and the generation every 10 s, and
  the snapshot and the later batches after a start and every 10 minutes. The copy with the fewest defects wins, and then
  the most frequent one, so two copies of one flip do not outvote a checksum. A node list that differs from the local
  `cluster.toml` counts as a defect.
- Before a rejoin, `repair.py` runs the whole comparison and moves etcd's leadership to an intact member. A rejoin and an
  operator's change read the membership from an intact member.
- A node adopts a changed node list, and a coordinator a batch without a checksum, only if two members have it.

**Rejected.** A checksum field in the node list: earlier releases refuse unknown fields, and their lists would lack it.

**Tests.** `tests/consensus/test_scrub.py` flips bits in a running member's database. Four of its cases were run without
the fix, and failed. On real processes the node stayed up, and its member was replaced 10 s after the flip.

**Cost.** Each supervisor sends two transactions to each member every 10 s. A rejoin first reads the log from every live
member, and each comparison waits 1 s for a silent one.

## Two members and a batch without a checksum

**How it showed.** Neither copy of an earlier release's batch was preferred. A third node that rejoined copied etcd's leader, and
those two then outvoted the intact member. A cold start resumes two of three, so one flip sufficed.

**Fix.** etcd's WAL has checksums, and holds each recent put. Between copies of equal rank, the one whose differing chunks are in
the local WAL wins. A rejoining node decides that before it discards its disk. A running member that finds itself corrupt passes
etcd's leadership on.

**Tests.** In `test_scrub.py`, with real supervisors and etcd: the second case of
`test_rejoined_node_does_not_keep_the_corruption_of_a_leader`, and
`test_one_of_two_members_finds_its_corrupt_batch_and_stops_leading`. Both failed without the fix.

**Cost.** One read of the WAL for each comparison, while two such copies differ.

**Follow-up.** With real etcd members, a refused append at the same key did not mislead the decision. A WAL that was torn, unreadable,
missing, from another history or flipped like the database decided nothing. No single flip or truncation of a small synthetic WAL
(2,304 cases) supported a wrong value. Searching a 64 MB segment took 1 s of CPU time.

**What that left open.** The rejoining node's WAL may lack the batch, because the node was down or lost its disk. It then copies a corrupt
leader that has not compared its log since the flip.
The same holds for a record that is overwritten, such as an earlier release's head: there an old WAL could support the wrong value.

**Rejected by reasoning.** Refusing the rejoin while two copies differ. If no coordinator can replay that batch, no snapshot
supersedes it, so the cluster would stay down also when the leader's copy is the intact one.

## A checksum on every value

Each of the fixes above added a rule for one kind of record, because some had no checksum and none covered its key.

**Design.** `consensus/checksums.py` puts an 8-byte marker and the XXH3-64 of the key and the payload before every value. A member
with fewer valid values than another is corrupt. That deleted the search of the WAL, the vote on the log's hash and the scrub's
decoder for each key. A value is an earlier release's only if both the marker and the checksum differ, so no single flip makes one.

**Migration.** The first takeover writes the head and the generation with checksums, in one transaction. The leader then rewrites the
node list, the lock and the serials, each once two members agree on it. Its first snapshot supersedes the earlier log. Until that
takeover the lock and the node list stay plain, because nodes of the earlier release may still run and read them.

**Wrong guesses.**
- That every vote could go. A flip in a key can uncover an older revision with a valid checksum, and no checksum covers etcd's
  revisions. The majority still breaks those ties, and a takeover still needs two members with one head.
- That the generation could be rewritten like any value. Followers and nodes compared its stored bytes, and would have taken
  the rewrite for a forced recovery. They now compare the number.

**Tests.** `test_checksums.py` flips every bit of a key and its value. `test_scrub.py` flips seven kinds of record in one of two
running members, and migrates a store whose nearest member has a corrupt node list.

**Limit.** Between two members, a flip in an earlier release's value stays undecidable until the migration.
