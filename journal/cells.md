# Cells: several logs behind one cluster

## Problem

One leader decided about 3,000 leases a second, and replay alone caps one log near 7,300. At 120,000 boxes the worst share was 0.82.
The target is 300,000 boxes and 6,000 leases a second. Compilation gave 1.1 times, and a root that commits every sum would stop at 14,500 a second,
because a site's sum has under 8 updates once there are 140 tasks. So the sites are divided among logs, and the root's work follows tasks times cells.
[The architecture](../docs/architecture.md#cells) has the result. This file has the reasons.

## The seal

The first design was a two-phase commit: each cell froze its round and voted, and sums waited without a receipt for up to 3 s. It was needed because
an outlier could lower a count. Limits are now in the ticket, so a count only rises, and a reported count is a lower bound. Two things still escape it:

- A cell can acknowledge an update whose site needs a greater `min_boxes` after its last report, if `min_updates` has just been lowered.
- After a move, a box with a stale update in one cell and a fresh one in another is counted twice.

| Option | Verdict |
| --- | --- |
| A vote for every round | Every receipt of a due round waits for the slowest cell. |
| A cell refuses what the root may not know yet, and the root waits for an echo of each change | One rule for each cause, and the next cause would publish a thin round. |
| The root checks the parts, and reopens the round if they lack the minimum | Chosen. A recovery needs the reopening anyway, and the check covers causes that are not known yet. |

A reopening costs the leases that its seal revoked, and the training metrics of its updates. It remembers the boxes that it counted twice;
otherwise it would be sealed and reopened without end. It is exact only because the round after a sealed one is never compacted, so each sum's discount can be replaced.

A change of a task that depends on the open round has no such repair, since its answer is given at once. It is refused unless every cell has reported,
after the job's present definition, that it expects no update.

**A wrong guess.** The revision of a definition was first assigned at the end of the command. Within a cancellation, the count from before it then
looked current, and the round was sealed while another cell still had an upload. Marking a job now invalidates its revision at once.

## What the root sends

| Option | Verdict |
| --- | --- |
| The user's commands, which each cell applies | A join, a split and a change read the open round, so the cells would decide differently. |
| One message for each event | Every rule that touches a job needs one, also in later releases. |
| The job's whole definition, after any command that changed it | Chosen. A cell derives the steps from the difference, and a new cell starts from the same message. It costs about 1 kB twice in a round. |

An outbox holds encoded messages. They cannot change afterwards, all cells share one copy in memory, and the state needs no type of them.
The root logs only the total of the other cells' counts, so the core's rules read `Round.box_count` as before, and N cells cost one record.

A model is exported with the sequence of the last message that names it, and a cell's release states the last sequence that it has applied. So a release
that crosses a new reference is ignored. A part needs no such count, because the root ends its round before the cell does.

## Entitlements

In a prototype, cells that solved alone gave a task at few sites a share of 0.47, against 0.92 with the root's division. Solving with the cell as part of a
box's class would be exact, but a vertex of that program puts a task wholly in one cell, whose sites would then be its only data. Proportional fitting spreads it.

| Simulated workload | Worst share, 1 cell | 4 cells | Worst useful share, 1 cell | 4 cells |
| --- | --- | --- | --- | --- |
| `consortium` | 0.967 | 0.966 | 0.953 | 0.948 |
| `hard-scarce-datasets` | 0.931 | 0.935 | 0.901 | 0.899 |
| `hard-synchronous-saturated` | 0.949 | 0.948 | 0.836 | 0.805 |
| `hard-tiny-fleet` | 0.943 | 0.945 | 0.856 | 0.804 |
| `hard-drf-surplus` | 0.981 | 0.960 | 0.981 | 0.960 |
| `unreliable-declarations`, which misses on one cell too | 0.402 | 0.308 | 0.374 | 0.289 |

These are single runs. Of 20 small built-in workloads, none that keeps the share on one cell misses it on four. The median publish lag rose from 0.5 to 1.0 s, at 0.25 s for a frame.

**Lag feedback.** That table is from before it. Of 13 generated workloads, two missed the share only on four cells. In one, the fitting gave a task 96% of its supply
in one cell, which delivered 75% of that, while another cell had room: it knows only each cell's total. So a job's supply in a cell now counts less as its
lag there exceeds its least lag. The lag is already an integral of the shortfall, so a proportional rule suffices.

| Worst share of generated workload | 1 cell | 4 cells, no feedback | 1/e for 60 s of lag | For 30 s | For 30 s, lag capped at 60 s (chosen) |
| --- | --- | --- | --- | --- | --- |
| 103 | 0.831 | 0.710 | 0.788 | 0.798 | 0.831 |
| 104 | 0.939 | 0.892 | 0.889 | 0.916 | 0.920 |
| 106 | 0.950 | 0.899 | 0.927 | 0.934 | 0.934 |
| 111 | 0.963 | 0.905 | 0.943 | 0.946 | 0.946 |
| 109 | 0.918 | 0.922 | | 0.886 | 0.913 |

The constant was chosen on the first four. On seven other workloads it changed the worst share by -0.003 to +0.016, and it did not help `unreliable-declarations`,
against my guess. Workload 109 and a seeded run that stalled showed the need for the cap: lag is measured in seconds of the entitlement, so a part near 0 had an
unbounded lag, which kept it at 0.

`national` at 15,000 boxes has a worst share of 0.952 on 8 cells and 0.950 on one, and a useful share of 0.906 and 0.893 (before the feedback). Its simulation takes
four times the CPU, because every cell plans all 200 jobs. At 75,000 boxes, the 200 entitlements from the cells' samples were 0.975 to 1.016 times those of one cell.

A cell samples about 1,000 boxes for each dataset, so a rare dataset is complete. A new root leader has no solution, and its first estimate ignores the datasets,
so it corrects that by the totals in the quotas. `max_leases` and the evaluations have [their own rules](cell-quotas.md).

## Other rules

| Subject | Choice | Rejected |
| --- | --- | --- |
| Median norm | The root merges the 64 least hashes of each cell's sample, and needs all cells | A median for each cell: a few boxes would be a majority, and a lone box would never have one |
| A family's late member | Other cells wait until 5 s have passed or the root has an update | A join after another cell's receipt: that sum lacks the new head |
| Panel | Each cell selects and leases its quota, and the root ranks | Copies of boxes at the root: retries, held results and means all read a cell's leases and gateways |
| A move | The source drains, and its sums stay | Moving leases: their tickets, spools and sums belong to the source's workers |

A move first waited until the site had no lease at all. In 8 of 60 seeded runs it was still waiting after a minute; in the one that was examined, a box had not confirmed a revocation.
It now waits only for undecided and running leases, because the target's `Welcome` stops any other.

## Limits

- A cell that stays down stops every publication. Omitting its part would break a receipt or `max_staleness`.
- A moving site is idle until its last lease ends.
- The messages are a part of the log format, so a later format must migrate or drain the outboxes.

## Publishing while an unrelated cell is down

Not built. A task whose `sites` are all in other cells still waits for a cell without a leader.
Leaving that cell out of `awaited_cells` is the small part. The root seals only once every cell has counted the job's present revision, and it divides quotas and takes medians only from all cells' reports.
Each version would also stay referenced by the absent cell's outbox until that returns, so storage would grow without a bound. And a site that has moved can leave stale updates behind, so `sites` alone does not show that a cell holds none.
Every node runs each cell's coordinator, so a cell is down alone only if all of its processes fail while the root's survive.
