# Demoting an absent coordinator

## Problem

A cold start of three coordinators needed all three disks, because a write may be only on the absent node and on a disk that
was rolled back. With one machine out for repair, any restart of another therefore stopped the cluster until an operator
accepted data loss: no receipt in 75 s, 4 of 4 times.

## The rule

After 30 s in which no voter's supervisor has reached a coordinator, the supervisor of etcd's leader demotes it:

1. It takes the [membership lock](membership-lock.md) in that node's name, and removes its member. That is the first half of a rejoin.
2. It commits one write in the Raft term in which it saw the removal applied.
3. It adds a learner with the node's URL, which never starts.

Of 2f+1 nodes, 2f then vote, and their quorum is still f+1. The first entry that the highest reported log lacks would be on f+1 of
the 2f. Any f+1 reports include two of those, and one is undamaged. So a log that ends with the learner proves that nothing follows it,
and in particular no promotion. The node returns by an ordinary rejoin.

The lock makes it at most one. Of five, another node that must rejoin first cancels the demotion, which leaves a placeholder, so
there are never three voters. An even number of coordinators is not demoted, because its quorum would shrink.

## Options

| Option | Verdict |
| --- | --- |
| Trust a disk after a clean stop | A marker comes back with a rollback, and a crash leaves none. |
| Store the demotion in a key | etcd would still count the absent member, and a cold start cannot read keys. |
| Only remove the member | Loses a write; see below. |
| Remove it, then add a learner | Chosen. The WAL's member lists, which a cold start already reads, show it. |

## What the first drafts got wrong

- **A removal does not stop a member from counting.** etcd applies a membership change after its commit (`applyConfChange`), and until
  then the leader commits with the old voters. A rejoining node has stopped its etcd by then, but an absent one can return at that
  instant. The entry after the removal can then be on it and on one survivor only. Step 2 closes this: every later leader has that write, received it with
  a commit index past the removal, and cannot campaign before it has applied it (`numOfPendingConf` in `raft.go`, `waitApply` in
  `etcdserver/raft.go`). Both 3.4.16 and 3.5.30 were read. Until the learner is in the log, a cold start needs the usual reports and takes
  the highest log, even if it is the removed member's.
- **An empty or old survivor votes for the absent node,** whose etcd may still run and never learns of its removal. Leaving it out of the
  member list does not help, since etcd answers any sender of its cluster ID (`addRemoteFromRequest`).
- **An empty disk is not always the damaged one.** Found by the enumeration, within a minute of its first run: A returns, B empties its own disk for a rejoin, and C
  is rolled back to the time of A's demotion. B and C then look like a wiped disk beside a current one, and all later writes were lost.
  A rejoin now leaves a marker until the member votes, and such a disk does not count toward the f+1 reports.

## Repairing an old or empty survivor

| Option | Verdict |
| --- | --- |
| Wait for the absent node | Safe, but one bad disk would again need the operator. |
| Start empty under the old ID, as before | Loses writes, as above. |
| The same with a high term | The stale member learns the term from the refusal, and wins the next election. |
| Revoke the absent node's certificate meanwhile | Stops only incoming connections. Replaying the log, the member dials the absent one itself. |
| Make the current disk the sole voter | A new history with one copy, and all leases revoked. |
| Copy the highest log before the start | Chosen. |

The receiver downloads the stopped source's WAL, snapshots and database, writes its own member ID into each segment, recomputes the checksums, and records
a vote in the highest reported term. This replaced the empty start everywhere, and also ended the [wait for all five during growth](bugs/bug-1.16-cold-start-during-growth.md).
It transfers the preallocated part of the last segment too, up to 64 MB of zeros.

## Checks

`test_cold_start_enumeration.py` stops a model of Raft at each step of demotions, returns and cancellations, with 3 and 5 coordinators, and tries every
combination of conditions; with three, also every earlier image of the old disk. The absent member runs and votes. It fails if any of the three safeguards above is removed from `groups.py`.
`test_demotion.py` uses real members, of 3.4.16 and 3.5.30. Without the copy, its stale member and an old disk lose a confirmed write.
The first form of that test paused the member and passed either way: on resuming, it probably read its removal from its socket buffers.

Three whole nodes on three cores of a busy machine, without boxes; one node paused, so that each request to it times out. The demotion showed in the status after 35 s.
The time is from the signal to a survivor until a task submission is answered, three runs each:

| The survivor | Seconds |
| --- | --- |
| Stops cleanly and starts | 8.2 to 8.5 |
| Is killed and starts | 7.8 to 7.9 |
| The same, with an empty disk | 7.9 to 8.3 |

Under load, with 40 boxes, eight tasks, `native` updates of 0.5 MB and the third node killed, the next receipt came 5.8, 6.0 and 6.6 s after the signal of a clean stop, and 2.9, 3.5 and 4.4 s
after a kill. That run had 3,545 receipts, and each update counted exactly once.

Those logs were short. Reading a full 64 MB segment of an idle cluster's 189,000 entries added 4.1 s, and adds 1.6 s since only the last hard state is parsed.
Rewriting it for a copy takes 3.5 s. The `repair` scenario of the independent check had 3,237 receipts and 1,020 versions through four demotions and eight restarts, and no violation.

## Updates lost to a survivor's restart

A test with real agents lost five complete updates when one of the two survivors was killed. The other could store no sum, and reported that it
was failing. The new leader excluded it, because the killed node still had its session, and an excluded worker abandoned each sum that failed. Its peer
returned a second later. A worker now abandons a sum only if another node has a link to the leader. With that, 3 kills of two nodes and 8 restarts
beside a demoted one lost none of 667 updates; the same run without it lost 9 of 640. Each is one run.

## Costs

- A partitioned node's running member used to form a quorum with either survivor as soon as its link healed. Once demoted, it must first rejoin, which
  needs both. If a survivor fails before that, the cluster waits for it. No rule avoids this while either survivor may restart alone.
- Two survivors cannot know that the operator has meanwhile recovered the cluster on the demoted node alone. If they return while it is unreachable, they continue
  the old history. Four of five always could. Hence a recovery requires that the lost nodes stay off.
