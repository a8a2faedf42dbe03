# etcd's releases

## Problem

Any etcd on `PATH` was started with the same flags. The facts below are from etcd's changelogs, its
tagged source and its issues. 3.4.16 and 3.5.30 were run; 3.6 and later were only read.

| Releases | Fact | Source | Decision |
| --- | --- | --- | --- |
| Before 3.4.21; 3.5.0 to 3.5.4 | The only voter answers before its fsync. | Pull requests 14423, 14424 | A barrier, below. |
| 3.5.0 to 3.5.2 | A crash can lose a transaction on some members. | `CHANGELOG/README.md` | Refused. |
| 3.5.1 to 3.5.19 | A promotion is not stored in the database, so after a rolling restart every member is a learner there. 3.6 then does not start. | Issue 19557 | Refused. |
| 3.5.20 to 3.5.23 | Sound, but a snapshot from an older member brings the wrong records along. 3.5.24 repairs them. | Issue 20793 | Accepted; the upgrade step names 3.5.24. |
| 3.6.0 to 3.6.3 | Can fail to start when it replays a promotion. | Pull request 20387 | Refused. |
| 3.6, 3.7 | 3.6 adds `--peer-skip-client-san-verification`, and 3.7 drops the `experimental-` one. Both still write `.snap` files. | `embed/config.go`; pull request 21160 | Refused until tested. |
| 3.8 | Neither writes nor loads `.snap` files, and drops `--max-snapshots`. | Pull requests 22263, 22306 | Refused. |

3.6.4 and later were at first accepted from their source alone, with flags by version. That reading missed that
`consensus/wal.py` takes a cold start's member lists from the `.snap` files. Only a series that the tests have run is
accepted now, and neither Debian nor conda-forge packages 3.6. A cluster that runs it needs a backup and a restore.

Debian 13 packages 3.5.16, so an unsafe etcd that is merely on `PATH` is skipped for the pinned one,
and `make demo` works there. That fallback could destroy a 3.5 cluster's member: a rejoin deletes
the disk first, and 3.4 cannot join. So a rejoin now compares the cluster's version before it
removes anything. A cold start of 3.4.16 on 3.5 data exits and leaves the data usable (`test_releases.py`).

## A sole voter

conda-forge, the only source that needs no root, stops at 3.4.16. A cluster has one voter if it has
one coordinator, and after a forced recovery.

| Option | Verdict |
| --- | --- |
| Refuse one coordinator on 3.4.16 | Existing clusters and forced recoveries would stop working. |
| A barrier after every write | Doubles the commit latency of every default cluster. |
| A barrier only while one voter runs such a release | Chosen. |

etcd's Raft loop saves one `Ready` before it hands over the next, so the answer to a second write
proves that the first is synced. Both must have the same term, or etcd restarted in between. Reads
get the barrier too, or a follower could apply a batch that is then lost. A client stops once it
has seen a second voter or a fixed release in that etcd cluster. No cluster returns to one voter:
removing one of two needs both alive, and only a cancellation removes a live member.

With `strace` delaying each `fdatasync` by 200 ms, six appends took 45 to 167 ms before, and none
takes under 200 ms now. The appends must be spaced out: back to back, each waits for its
predecessor's sync, which would hide the defect.

## An etcd that exits

The supervisor saw only that a cold start had failed, and advised a forced recovery after `lomara up`
had waited 90 s. It now reads etcd's standard error through a pipe, which works on a full disk, and
reports the exit. The test with an unknown flag takes 1.7 s in all.
