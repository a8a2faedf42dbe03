# Queued grants

## Problem

A slot idled from each release to the next grant: a round trip and a commit, or a whole failover. With leases of 1 to 5 s and
a simulated round trip of up to 0.25 s, only 2 of 6 ordinary workloads kept the share.

## Options

| Question | Chosen | Rejected on paper |
| --- | --- | --- |
| What is a queued grant in the state? | A lease in its box and its job, with the capacity state `queued`. Receipts, spool, blob references and every revocation then cover it. | A record beside the leases. Its update can be committed before its predecessor's release arrives, and each revocation would need a second path. |
| A successor of the same job | `Job.next_leases`, until the predecessor is removed. | Keying `Job.leases` by lease ID, which about 40 readers take as the set of boxes. |
| Capacity | The pair reserves the larger slice, and the predecessor's cannot change. | Revoking the successor with a change of slices. The box may already have started it. |
| `max_leases` | The job follows only itself. | Counting a queued lease, which idles one of the job's leases for 3 s to save 0.1 s. |
| Loss of contact | The box drops the grant with its connection, or after 8 s. | A third list in the Hello. |
| The decision | The ordinary one, at the predecessor's expected end, if it is exactly one grant. | A simpler second policy, which would drift from the first. |
| Its time | 3 s ahead, or 0.4 s if a version is due. | At the predecessor's start, which makes every update staler. |

## Measurements

[Performance](../docs/performance.md#scheduling) has the simulated shares. In those runs the process used 603 and 547 µs of CPU
for each lease without and with queued grants, 657 and 663 with failovers, and 552 and 544 with a synchronous task. With
`max_leases`, most decisions find no successor: 493 and 614, and alone 1,430 and 1,633. That is more than those workloads gain,
but a leader with free slots to fill decides no successor. The machine was shared, and the leader was not timed apart.

On a real cluster on one machine, 24 simulated boxes ran leases of 1 to 4 s for 50 s, through a killed and a cut-off leader.
Three alternating runs acknowledged 1,162, 1,138 and 1,142 updates without queued grants, and 1,167, 1,164 and 1,167 with them.
58% to 68% of the leases were queued. `cpu_ms_per_update` was 51 to 54 without, and 47 to 49 with. A loopback round trip is short,
so the gain is small there.

## What failed

- **A chain kept its box.** A task at `max_leases` whose leases outlast its rounds could follow itself forever, on the same few slow boxes. Its share rose while it published 5% fewer updates. It now leaves a box after 4 leases on average.
- **Three readers of `Job.leases` missed the successor.** Two let a task exceed `max_leases`: after a change of the task, and at a box's return. The seeded simulation found neither; a review of every reader did.
- **Leases that are shorter than a round** at `max_leases` rise only from 0.81 to 0.88, since most must be followed on another box.
