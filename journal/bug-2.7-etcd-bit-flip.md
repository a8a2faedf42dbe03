# 2.7 A flipped bit in one etcd database changed a version

Fixed. Found by the storage tester, a model.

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

**Limits.** Batches of formats 1 and 2 have no checksum. A node that rejoins before any coordinator has read the corrupt
record can copy it, and is then repaired in the same way; if the flip is in the head's key or revision, the two copies
confirm each other. The node list and the membership lock in etcd have no checksum.
