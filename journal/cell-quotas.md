# Dividing quotas by what each cell can do now

## The problem

The root divided each entitlement and `max_leases` by the cells' supply for training, and rotated the remainder once in each `round_seconds`.
A cell that only evaluates got nothing (13.1), and a lease stayed in a cell that could not use it (13.2).

`tests/cells/test_comparison.py` shows the whole kind. It runs a seeded scenario on the production leaders with scripted boxes, on one cell and on three,
and compares the tasks' ends, evaluations, best versions, splits, sites, limits and the answers to commands. Three cells may take twice as long, plus 30 s.

## `max_leases`

| Option | Result |
| --- | --- |
| Rotate by the round's serial | Not built. One failing box would still hold the lease for a whole round. |
| Each cell counts the boxes that would take a lease now | Not built. It is exact, but visits every box for each report, and reports of such a job are continuous. |
| An estimate from counts, and the root notices a part that stays unused | Chosen. It needs no list of the reasons for which a scheduler leaves a box out. |

The root fills four demands in order: evaluations, cells that are not blocked, cells with any usable box, and the rest. Within a demand, parts follow the weights between
a lower and an upper bound. Adding a weighted remainder to the lower bound instead would change a limit that no cell reaches with every lease, and log each change.
My first version gave evaluations all of the limit. With `max_leases = 1`, the cells with panel members then trained in their evaluations' turns, and another cell never did: 6 of 420 seeded comparisons showed it.
So the evaluations of cells that can also train take at most half. Indivisible leases go to the greatest deficits in lease-seconds. All of this is in the memory of the root's leader, and a new leader starts without it.

A cell's entitlement follows the leases that it holds, as far as the job is entitled to all of `max_leases`. Otherwise a lease whose part has moved on would be a surplus, and be suspended while all cells wait for it.

Worst shares of the tasks with these limits, simulated on 60 boxes at 12 sites with nine tasks, for seeds 1 and 2:

| Lease | Cells | `max_leases` 1 | 2 | 5 | 12 | Quotas applied in 700 s |
| --- | --- | --- | --- | --- | --- | --- |
| 8 s | One (seed 1) | 0.99 | 0.98 | 0.97 | 1.00 | |
| | Four, before | 0.59, 0.71 | 0.87, 0.85 | 0.95, 0.95 | 0.97, 0.96 | 4,236, 4,331 |
| | Four, after | 0.92, 0.92 | 0.93, 0.94 | 0.95, 0.94 | 0.95, 0.95 | 9,813, 9,853 |
| 45 s | One (seed 1) | 1.00 | 0.99 | 0.99 | 0.99 | |
| | Four, before | 0.74, 0.73 | 0.90, 0.87 | 0.95, 0.96 | 0.95, 0.96 | 4,246, 4,090 |
| | Four, after | 0.98, 0.98 | 0.98, 0.97 | 0.97, 0.96 | 0.95, 0.95 | 6,564, 6,453 |

A handover takes 0.5 s in the simulation, which is most of what the 8 s leases still lose.

## Evaluations

A cell's entitlement is at least the mean number of its boxes that evaluate or wait to, over 20 s. The mean rises while they starve, and falls to their real use once they are served.
It is a floor and not an addition, because a cell that also trains would spend an addition on training. The other cells give it up, so the parts still add up to the entitlement.

A box in its backoff after a failure is no supply either. The lags alone moved too little from a failing cell, because they are capped.

## Whole leases

K45 has 17 tasks on 41 boxes in eight cells, with leases of about 100 s. These are its worst shares in 620 s, for seeds 1 and 2. One cell has 0.95 and 0.97.

| Option | Worst share |
| --- | --- |
| Parts by supply | 0.56 (seed 1) |
| Every job's parts follow its leases, and one cell at a time is owed a missing one | 0.91 (seed 1) |
| Only the jobs with under a slot in each cell | 0.92, 0.93 |
| The same, and the other jobs are fitted again into the slots that are left | 0.91, 0.92 |
| A job that is ahead in the whole cluster is owed no further lease (under half a slot in each cell) | 0.95, 0.93 |
| The entitlement leaves a cell whose deficit is three leases below another's | 0.87, 0.84: the lease continues, and the job gets a second one |
| After ten leases, and a job that is ahead without a lease gets its parts by supply | 0.94, 0.94 |

The chosen rule is the last, with ten leases in a row instead of a deficit, which stayed at its bound and disturbed most leases of a long run.
It has 0.945 for seed 1, and 0.943 to 0.948 for three new seeds. Other cases, on seeds that I did not tune on:

| Case | Before | After | One cell |
| --- | --- | --- | --- |
| 1,500 s | 0.76 | 0.90 | 0.96 |
| 2,400 s | 0.74 | 0.87 | 0.95 |
| Leases of a fifth of the length | 0.71, 0.82 | 0.84, 0.91 | |
| Every second task is synchronous | 0.78, 0.84 | 0.86, 0.89 | 0.93, 0.93 |
| The same, if those tasks are rounded too | | 0.65, 0.69 | |

Six generated workloads on four cells have the same shares as before.

In the long runs all tasks get less, because suspended leases are revoked: 58 in 1,500 s, 157 before, and none on one cell. A cell of five boxes cannot run every task's part at once, so it suspends.
The root's parts cannot remove that. The cells would have to rank a job by its lag in the whole cluster.

My first count of the boxes in their backoff could be a NumPy scalar, which no frame can encode, so the cell's leader failed. The slow deterministic tests showed it, and `tests/cells/test_reports.py` now does.
