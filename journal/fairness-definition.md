# The fairness definition and its oracle

## Problem

"Each task gets at least 90% of its weighted share of device time in any 10-minute window" needs a denominator. If the scheduler computes it, the scheduler grades itself. If it is the plain weight fraction of the fleet, a task whose dataset is on 50 boxes can never pass. `docs/verification.md` has the definition; this entry has the readings that we rejected.

## Readings

| Question | Rejected | Chosen, and why |
| --- | --- | --- |
| Hierarchy under placement limits | Max-min over tenants first, then inside each tenant. If tenant A has a task on scarce boxes and another that runs anywhere, and tenant B has only a scarce task, B gets every scarce box and A's task gets none. | All tasks rise together at their effective weights; a blocked task's weight passes to its siblings. Tasks on the same few boxes then share them by weight. |
| Two slices on one box | Pooled compute and uplink. Two 3-unit tasks on 30 four-unit boxes are owed 20 slots each, but only 15 each fit. | A mixture of explicit packings per box class. |
| Undeclared uplink slice | Ignoring it: two synchronous 200 MB tasks could be owed one 8 Mbps box at once. Counting the whole uplink: no two tasks could share a box. | The least slice that finishes within the staleness limit. |
| Merged tasks | Each member owed one lease per box and round. A family that is alone on two-slot boxes would be owed both slots and can hold one. | Each member is owed its fraction of that limit while it is merged. |
| "May fall short by one lease" | One lease below 90%. The rule would jump at 10 leases. | One mean lease below the entitlement, which equals the usual 10% at exactly 10 leases. |
| A task with fewer eligible boxes than `min_updates` | Owing it nothing. That raises the others' entitlement while it holds its one lease per box. | It keeps its entitlement and is reported as excluded. Nothing else is ever excluded. |

The definition is a fluid one. A workload can be unsatisfiable for reasons that the oracle does not prove, such as a task that arrives when every slot holds a long lease. We did not loosen it for those.

## Making it fast

One program per box and per change of the fleet is out of reach: the consortium has 12,000 boxes and about 19,000 changes.

- **Box classes.** Boxes are equal if they have the same slots, compute, eligible tasks and demand bin. Uplink enters only on boxes where the largest slices do not fit together, which in the consortium is none.
- **Segments.** The online fleet is averaged over a segment, which is split at the point of largest error until it misplaces under 0.1% of a window's eligible box-seconds. An outage therefore cuts a segment exactly at its time, while steady dropouts need few: the whole consortium run takes 7 programs, the bound included.
- **Steps.** Tasks that stop at their own limit need no program. The path of such stops is computed directly and searched by bisection.
- **Windows** are exact for the resulting piecewise linear integrals: the ratio is evaluated wherever either edge meets a lease's start or end. A grid would miss the 0.1 s range in `test_every_sliding_window_counts`.

Report time on histories that have boxes and tasks but no leases, on a loaded machine: 0.3 s for the consortium, 1.4 s with every task synchronous, and about 12 s for 120,000 boxes and 140 tasks. The bound adds 1.1 s for the consortium.

We expected the programs to dominate. They are 1 s of a full consortium check; the rest is Python passes over 587,000 leases, limited by cache misses. The check took 25 CPU-seconds at first. Going box by box for capacity and contributions measured 19 and then 24; resolving each manifest once measured 21. The machine was shared throughout, so these gains are within its noise, and the aim of 15 s is not met.

## Evidence

`tests/verification/test_entitlement.py` compares the oracle with divisions computed by hand, and on 25 random fleets with a separate per-box program that enumerates task sets.
