# Uploads that outlast their worker or their agent

## Problem

With the leader's node killed or paused every 7 s, `9d0441e` kept a useful share of 0.51 on combined nodes and 0.94 with separate
coordinators. So elections cost little: the work was lost with the aggregator, and 310 of 311 lost leases had finished training. A worker
deleted its spool at its start, and a slow box's 200 MB lease has a margin of about 3%.

## Design

Only the chosen options were built, so the others have no numbers.

| Question | Options | Choice |
| --- | --- | --- |
| Which uploads reach the disk? | All; those expected to be slow; those that have lasted 5 s | The last. It needs no estimate, and a small update's path only gains a comparison. |
| How does a slow upload in memory get there? | It takes a file instead; a copy is written behind it | A copy, with direct I/O. A file must be read back and hashed again for its sum, and a copy is read only after a restart. |
| What is the surviving offset? | The file's size; an fsynced offset; digests of segments | Digests in one index for all uploads. Spool files are reused, so their size says nothing. An fsync for each upload was the reason that this was not built earlier. The update's own digest would find damage only after the remaining bytes were sent. |
| What does the box do meanwhile? | Wait; start again elsewhere; both | Both. Waiting loses if the node is dead, and nothing tells that from a restart. The price is the bytes sent to the second worker. |
| Who measures lost time? | The leader, from sessions; the box | The box. The leader sees neither a failure of under 5 s nor the bytes that are repeated. A box's own outage then counts too, which does no harm within the limit. |
| How does a worker learn of an extension? | A new ticket; the limit is in the first ticket | The latter. A new ticket needs a reply, and a reconnection in the middle of an upload. The leader decides at the commit in any case. |
| Is a complete update restored whole? | With its ticket and header, as on gateways; only its bytes | Only its bytes. Its box sends the header again, so one mechanism covers both. |
| Does a stop wait for long uploads? | Yes; no | No. They take minutes, and resume anyway. A drain waits, since its node may not return. |

A restarted agent lists its lease as running and sends nothing before the welcome, which brings revocations and the site's gateways.
It compares a digest of the policy's rules for that lease. It saves each worker's address before that worker gets a byte, because with
`min_sum_size` only one gateway may get the last.

## Results

`benchmarks/node_faults.py`, on three cores of a machine with a load average of over 50. Each row is one run, and no change was measured alone.

| Scenario | Code | Lost leases | Worst share; useful share | Other |
| --- | --- | --- | --- | --- |
| `flap`, 116 faults in 900 s | `9d0441e` | 187 of 3,633 | 0.733; unknown | Its drain was cut off |
| `flap`, 86 faults in 780 s | New | 21 of 3,420 | 0.965; 0.958 | Recoveries took longer, so faults were 9 s apart |
| `rolling` | New | 2 of 3,411 | 0.983; 0.983 | Both were granted over 150 s after the last restart |
| `zone`, unlabelled | `9d0441e` | 15 of 4,445 | 0.156; 0.156 | 8 of 14 tasks published again; grants paused for 0.8 s |
| `zone` | New | 4 of 4,544 | 0.960; 0.960 | 14 of 14; 1.1 s |
| `zone` | New | 2 of 4,499 | 0.952; 0.943 | 14 of 14; 1.3 s |

The release's `rolling` run failed on overloaded cores, and was not repeated. An earlier one with 480 boxes lost 3% of the leases in flight.

A later repetition of `none`, `rolling` and `flap` shared four saturated cores, and was first read during its drain. Of the leases that
had ended after the warm-up, none had expired or been revoked in `none` (3,429 ended in all). In `rolling` (3,328), one was revoked: it had been suspended while the tasks
arrived, and ended before the first restart. In `flap` (2,742), 4 were revoked and 3 expired. 7, 18 and 11 uploads had no recorded receipt yet, and the longest leases were still running.
`none` then finished: it lost 0 of 3,410 leases, with a worst share and useful share of 0.957.

13 of the 21 leases that `flap` still lost had a complete upload, most of them short ones without a checkpoint. In the one that was traced, two
long uploads left the box no idle uplink with which to send it again.

A busy machine did not resolve the cost for updates of 50 kB. Six alternating runs of `lomara bench ingest` before and after the commit, at a load average of 60 to 124,
gave 87 (82-95) and 90 (80-104) CPU-s for each GB, and 322 (294-354) and 262 (213-390) updates a second. On an idle machine, the difference was [within the range of the runs](update-cost.md#after-checkpoints-cells-queued-grants-and-patches).

## A fault every 7 s

`flap` used to wait for each recovery, which took 9 s. It now waits only for a leader, so some faults cost the quorum. We traced every lost lease in a patched copy.
Each row is one run of `flap --seconds 780`, beside two or three other clusters on four cores, and includes the changes above it.

| Change | Faults | Lost leases | Worst share; useful share |
| --- | --- | --- | --- |
| None. Late faults caught up with their schedule, which the later runs do not | 109 | 32 of 3,153 | 0.908; 0.837 |
| The first three below | 104 | 38 of 3,357 | 0.907; 0.678 |
| Eight repetitions, and deadlines that follow the cluster's time | 100 | 7 of 3,348 | 0.950; 0.942 |
| Checkpoints of resumed uploads | 103 | 29 of 3,382 | 0.930; 0.930 |
| The same, with `--seed 2` and less load | 107 | 2 of 3,669 | 0.980; 0.980 |

The runs differ most in whether one task was submitted a second before the others. It then takes the fleet, and its leases are suspended until near their deadlines.
That task had 27 of the second run's losses and 28 of the fourth's. So the table shows no change's own gain.

| Cause | Evidence | Change |
| --- | --- | --- |
| A pacer still owed the chunk of an interrupted attempt | Found by reading. We first blamed it for the offsets that did not advance, whose cause is the last row | It drops that chunk |
| After the last extension, failures counted as a slow link | Leases expired with 500 to 980 s left | A failure always resets the detector |
| A store failed while both peers were down, and ended after one had returned. Its excluded worker abandoned the sum | 8 complete updates at once | Only an attempt that began with an alternative abandons it |
| Each repetition waits up to 15 s for its sum, and there were three | 3 to 8 updates in the first minutes of a run | Eight |
| Cluster time stands still without a quorum, and a box's did not | Boxes ended leases about 60 s before the leader's deadline, suspended ones too | A `welcome` has each lease's remaining time |
| A resumed upload is in a file, whose checkpoint advanced only with a full write buffer | 46 of 851 resumed attempts of 40 to 80 s advanced it; afterwards 37 of 43 | A slow upload's buffer holds at most 2 s |

A simulated box with these small links sends a burst every 20 s, and a real agent every 50 ms. So each failure costs the benchmark more than it would cost a fleet.
A lease whose deadline passes during an outage still ends, because its box learns of the postponement only afterwards.
If a node is killed while another rejoins, the cold start first waits 5 s for an election that a learner cannot hold. That wait remains.
The last run's two updates were complete, and a worker gave them up. We did not find why.

## Restarts and zones, repeated

On the same cores, one run a row. The first three and the first `repair` preceded some or all of the changes above.

| Arguments | Lost leases | Useful share | Other |
| --- | --- | --- | --- |
| `none --seconds 660` | 0 of 3,489 | 0.966 | |
| `rolling --seconds 660` | 0 of 3,413 | 0.979 | |
| `rolling --seconds 660 --cells 2`, on saturated cores | 6 of 3,400 | 0.972 | All had been suspended before the first restart. The scheduler revoked five, and resumed one too late |
| The same, with spare cores | 0 of 3,466 | 0.974 | |
| `none --seconds 660 --cells 2` | 0 of 3,479 | 0.961 | |
| `repair --seconds 660`, on saturated cores | 1 of 3,232 | 0.967 | A grant 16 to 21 s after the stop signal. The lease was suspended, and expired by its box's clock |
| `repair --seconds 300`, with spare cores | 0 of 1,520 | | 8.2 to 11.2 s; the longest gap between grants was 7.3 s |
| `zone`, three runs | 0, 1 and 0 of about 4,540 | 0.955 to 0.958 | All 14 tasks published, and grants paused for 0.9 to 1.8 s |

The two leases that the first `rolling` run lost remain unexplained, since its history was not kept.

## Mistakes

- The first checkpoints of a slow upload were empty. A worker wakes for a body only once 256 KiB or more have arrived, so the bytes were
  in the socket. A slow upload now wakes it after 2 s of its slice.
- The box's detector of slow links took three windows with restarts for a slow link. In the first run, leases of different boxes expired
  in the same second, hundreds of seconds before their deadlines. That is the likely cause; a failure now resets the detector.
- The first runs limited the drain to 120 s. That cut off the long leases of the last window, and gave a useful share of 0.56 although
  only 23 of 3,411 leases had been lost. The release lost 187 of 3,633 in the same setting.
- Five of these clusters on three cores starved each other, and their runs were discarded.
