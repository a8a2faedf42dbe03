# The consensus store

## Problem

Receipts, grants and versions need a replicated log that survives a minority's failure, fails over
within the 2 s allowed for a gap in leasing, and stays right when a node returns with an old or empty
disk. Writing Raft was ruled out. A preliminary evaluation of etcd 3.4.16 and 3.5.16 supplied the
figures marked *(evaluation)*. The others are from a 32-core machine that other jobs kept at a load
average of 50 to 95, so they are pessimistic.

## Client: JSON gateway

| Option *(evaluation)* | Serial 1 KB transaction, p50 | 64 KB |
| --- | --- | --- |
| gRPC | 3.7 ms | 4.8 ms |
| JSON gateway over aiohttp | 4.2 ms | 10 ms |

The leader has one batch in flight, usually of a few KB, so 0.5 ms did not justify `grpcio` and
generated stubs. `python benchmarks/replicated_log.py`, 3 nodes, load 76:

| Operation | p50 | max |
| --- | --- | --- |
| Append 1 KB | 7.1 ms | 16 ms |
| Append 64 KB | 13 ms | 23 ms |
| Append 1 MB | 103 ms | 133 ms |
| Append 1 KB during the save of a 200 MB snapshot (25 s; loading it takes 9 s) | 7.7 ms | 120 ms |
| Write gap after SIGKILL of etcd's leader, 15 trials | 0.62 s | 1.23 s |
| The same after SIGSTOP | 0.68 s | 1.21 s |
| Restart of a killed node until it votes, Python's start-up included | 1.2 s | 1.8 s |

The gateway carries about 10 MB/s. If batches approach that, gRPC is the next step.

## Leadership: one compared key

etcd leases took 2.3 to 4.6 s to fail over when etcd's leader died too, and a compare-and-swap
0.7 to 1.2 s *(evaluation)*. So one key holds the epoch, the leader, the last index and a random
token, and every append compares its whole value. That makes the append idempotent as well: a failed
comparison that finds the value which this append would have written means that a duplicate
committed.

Since every request is idempotent, the client hedges. A fixed deadline has no good value: a proposal
forwarded to a dead leader is never answered, which calls for 100 ms, and a slow fsync then never
completes. Instead a new attempt goes to the next member every 150 ms and the first answer wins.
Hedged reads go through the Raft log, because etcd 3.4 can drop a ReadIndex request just after an
election and then blocks that member's reads for 6 s. This is a precaution against a known etcd
defect; its gain was not measured separately.

With the coordinator's takeover on top, the longest pause in grants was, at load 93
(`lomara bench faults --seconds 170 --seed 1 --fault kill:leader --fault pause:leader`):

| Fault on the leader's node | Trials | Median | Max |
| --- | --- | --- | --- |
| SIGKILL | 17 | 0.92 s | 1.39 s |
| SIGSTOP | 14 | 0.85 s | 1.34 s |

The trials form two groups, near 0.75 s and near 1.25 s. The second is probably an etcd election,
when etcd's leader was on the same node.

## Old and empty disks

Plain etcd lost an acknowledged write in 12 of 12 restarts of an old or empty member beside a
lagging one *(evaluation)*. The evaluation gave the remedy, a rejoin or a ranked cold start, but
drove it from one process. The protocol between supervisors had to be designed:

- **A cold start is two phases**, `prepare` (stop etcd, report the WAL's rank) and `start`, tied by
  an attempt ID that expires. A later attempt supersedes an earlier one, so two drivers are safe.
- **It needs f+2 reports, not all.** A write is on f+1 disks, so f+2 reports include two of them and
  one is current. For three nodes that is all; five nodes restart with four. One fewer is enough after a [demotion](demotion.md).
- **The fifth node may be running**, and can then stand in for one vote of the started majority. A
  group with only the highest log is unsafe there, so it must contain the two highest.
  `test_cold_start.py` checks every placement of a write.
- **The membership lock never expires.** etcd cannot fence `MemberRemove`, so a paused holder could
  act after its lock had passed on. The lock counts as free when the change that it names is visibly
  complete. The price: with five nodes, a node that dies inside its rejoin (under a second) blocks
  other rejoins until it returns or is removed. The status says so.
  That price was too high: [a stalled change is now cancelled](membership-lock.md).
- **etcd's `strict-reconfig-check` is off.** It refuses to add a learner while any member is down, so
  the first of two returning nodes would wait for the second while holding the lock that it needs.
- **Bootstrap is a cold start from marked, empty disks.** A marker that comes back with a rollback is
  then just one more old disk, and a cluster whose disks were all wiped waits for the operator.
- **A forced recovery starts a new generation.** A coordinator's memory may be ahead of the recovered
  log, and would otherwise continue on a different history. It also skips a million epochs, which
  tells the first leader to revoke every lease and never reuse its ID. A restore does the same.

With 140 MB in etcd, a cold start of three nodes took 3.9 s until all voted, a forced recovery 21 s,
and two rejoins 3.0 s (one run, load 58). The database was 13.5 MB after a 900 s campaign.

## Campaigns

`lomara bench faults --seconds 900 --coordinators N --seed S`, with 100 boxes and about 60 updates a
second. Every history kept the safety promises and every published model was recomputed. Shares were
not judged, because the faults stop a majority.

| Coordinators | Seeds | Faults |
| --- | --- | --- |
| 3 | 1 (420 s), 11, 21 (4 aggregators) | 58 + 135 + 132 |
| 5 | 12, 22, 23 | 113 + 122 + 109 |

Seeds 2 and 3 were ended without a verdict (see the BLAS threads below). A kill leaves the page cache
intact, so these runs say nothing about missing fsyncs.

## Partitions without root

etcd's peer URLs are the same for all members, and etcd can bind no source address, so one proxy per
pair of nodes is impossible. One proxy on each peer port instead finds the dialing process: the
socket's inode through `sock_diag`, then the inode among the isolated nodes' descriptors. It holds
bytes rather than closing connections, so requests that timed out do arrive after the partition.

## What failed

- **The first forced recovery corrupted the cluster.** It ran etcd's `--force-new-cluster` in place.
  That drops the entries after the WAL's commit index, but the database may already hold them, since
  the commit index is written lazily. Members that joined later replayed the shorter log and disagreed
  with the survivor for good. It showed as a test that timed out once on an overloaded machine, with
  one odd log line: a node that had started after the recovery saw the generation change. A test that
  pauses all writes before the kill reproduced it at once. Recovery now copies the survivor's keys
  into a new cluster, whose log and database cannot differ.
- A five-node bootstrap took 4.3 s. Simultaneously started members listen before they serve, and each
  waited about 1 s for every peer's answer. They now start one after another, which takes under 1 s.
- Options were first passed as `ETCD_*` variables, since unknown ones are only warned about. etcd 3.4
  then logs 30 lines at every start, whatever its log level.
- Growing from three to five nodes crashed the fifth coordinator in a loop. Replicas began from the
  local `copy_count`, so its replay of the old log refused a command. The test passed regardless,
  because the coordinator recovered at the next snapshot; only its duration gave it away. The test and
  the campaign now also fail on any server that crashes by itself.
- Membership commands failed right after a crash, first seen with etcd 3.4.23 and first blamed on
  that release. Their one quorum check was sent during the election and never answered.
- The first campaigns seemed to hang at their end. The checker's BLAS threads were spinning on a busy
  machine, and it had fallen minutes behind the cluster.
- A rejoined member sometimes serves no client for 5 s after its promotion, as in the evaluation. It
  is a voter by then and the coordinator uses another member, so this was left.
- Three idle members use 0.37 cores with `GOMAXPROCS=4`, 0.33 with 2 and 0.27 with 1; `GOGC=400`
  gained nothing (0.40). One run each. It is 2, so that decoding a large request cannot delay a
  heartbeat.
