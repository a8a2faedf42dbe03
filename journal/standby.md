# One replaying follower for each cell

## Problem

At 9,500 updates a second of `national`, the 22 followers of the cells used 5.3 of the coordinators' 15 busy cores, and five coordinators would double that.
A restarted node's 12 followers then took 4.9 cores to load and replay, and the cluster collapsed.

Unless stated, the figures are from one cell of that size, with 25,500 mock boxes and 200 tasks, on three or four cores of a shared machine at a load average of 60 to 130:

    python benchmarks/leader_cost.py --workload national --fleet-scale 0.085 --time-scale 1 --cells 2 --small-root \
      --failed-cell 1 --centre 12 1 --sum-seconds 12 --unpinned --phase-times 100 135 160

The same code's CPU time varies twofold there, so old (`3d11bf60`) and new ran at the same time. A sampler on `SIGALRM` gave the profiles, and is most of a passive follower's time.

## Options

We expected `Scheduler.follow` to be most of a follower, as it is with 2,000 tasks. With 200 it is 4%. The state machine is about half, and the scheduler's callbacks a quarter.

| Option | A follower's CPU | Failover | Verdict |
| --- | --- | --- | --- |
| Every follower replays | 240 to 280 µs a lease, in a replay of a recorded log | Grants stopped for 1.8 and 2.5 s | |
| It skips `follow` | 4% less, by the profile | It must first solve the plan | Not built |
| It has no scheduler and no credits | 159 against 282 µs, with the observer removed | Building them took 1.8 to 2.9 s, and the share windows and speeds are lost, also from the snapshots | No |
| Boxes share their names' strings | 256, 234 and 258 against 261, 239 and 249 µs | The same | Removed (`ac240871`) |
| The others load each snapshot, and replay nothing | A load takes 2.4 to 3.6 s, every 40 s | It saves that load in a double failure | Not built |
| **One follower replays** | A passive one used 1.6 to 2.1 s in 40 s, against 11 to 15 | 1.8 and 2.5 s in the same pairs, and 1.3 and 1.6 s in other runs | **Chosen** |

The two followers together fell from 22.0 to 13.4 s, and from 29.0 to 15.5. With five coordinators, the four followers of the cell used 20 s in 40 s, of which the standby 14. When the leader and the standby were killed together, grants stopped for 11.5 s, and no worker would have closed its boxes.

## Design

The standby is the follower that would take over first: not draining, not recently resigned, and first in `list_preferred_leaders`. Each follower polls the others' ranks once a second, and decides alone.
A mistake costs CPU or time, and never safety. A follower of release 0.5.0 reports no rank, and replays as before.

| Depends on a replica | Now |
| --- | --- |
| The API, backups, the access record and the version raise | They use the root's followers, which all replay, or etcd |
| A cell's workers and fleet counts | A coordinator without a current replica refuses, and the root asks the next |
| Snapshots and trimming | The standby takes every interval, so there are 1.5 times as many with three coordinators |
| Workers' probes during a failover | A passive follower reads the head twice a second, and answers as before |
| A site that reaches only a passive follower | That follower loads after 10 s of requests, so the leader resigns later |

Three rules bound the cost of catching up. None of them was measured by itself, or at full size.

- A node loads one cell at a time, unless a cell's log stands still.
- With cells, a leader runs at niceness -5 where that is permitted. Lowering the followers instead needs no right, but a new leader could not return.
- A leader yields a cell only to a follower at the log's head, and waits up to 20 s with any resignation until one has loaded.

With three coordinators, the two survivors of a node's loss still replay every cell, as before, and must first load two thirds of them between them.

## Failures

- The lock was first on the data directory, which etcd holds. No follower became the standby until its leader failed. The simulated tests passed, and a benchmark's low CPU showed it; a test on real processes now does.
- A new leader was too busy to answer the polls, so its last report as the standby stayed valid for 7 s. A resignation in that time stopped the grants for 13 to 18 s.

## The leader

Its profile is flat: decisions 19%, applying grants 11%, releases 12%, sums 5% and collections under 2%. A replayed lease makes 530 calls, and no function has over 5%.
Snapshots cost it nothing while a standby exists. Only these scans were worth removing:

| Scan | Before | Change |
| --- | --- | --- |
| A task list read every lease of each job below its minimum | 1% to 5% | None without gateways |
| Each node's inventory request read all blobs | 0.5 s of a new leader's first plans, with 35,000 blobs | One pass for all nodes |
| Each inventory caused a search for missing copies | 1.4% | Only one with a difference does |
| A new leader listed every job's sums at once | 0.55 s | 2,000 sums in a plan |

Together they did not change the leader's CPU measurably: 25.7 against 25.4 s in 40 s, and 24.9 against 24.8. Debian's CPython 3.11, which is built with profile-guided optimization, replayed the log 4% to 33% faster than ours in one pair of runs.
