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
Indivisible leases go to the greatest deficits in lease-seconds. All of this is in the memory of the root's leader, and a new leader starts without it.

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
