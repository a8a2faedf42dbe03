# The participation of slow boxes

## Problem

The consortium, cut to 1,200 s with gateways and four faults, had a simulated participation of 0.501
against a target of 0.5, and real runs were about 0.05 under their simulations. Each job owed slow boxes
64% of their proportional *grants*, and a trace by task showed three faults in that:

- A 200 MB lease takes 500 s on a slow box and 240 s on another. Of the slow ones, 15% vanished and 12%
  were in no version when the run ended, against 8% and none. So 64% of the grants were about 50% of the updates.
- The preference was recomputed every 10 s, so the first fill ignored it. The text tasks took 2.3 to 2.9 times
  their part of the slow boxes, and two imaging tasks 0.01 and 0.02.
- The uplink was divided for throughput alone, and a 5 MB lease took about 40% of a slow link beside a 200 MB one.

## Design

Each job keeps the rate of updates of its present leases, on slow boxes and on all. Its weight for slow
boxes follows the missing part at every grant, and applies to the choice of the lease and to its slice.
There is no history. `docs/scheduling.md` has the formula.

## What each change gained

These are means of three seeds of that workload at `--fleet-scale 0.2`. The useful share varies by about 0.01
between runs, and the participation by 0.02.

| Change | Participation | Useful share | Updates an hour |
| --- | --- | --- | --- |
| None | 0.493 | 0.945 | 9,647 |
| Rates, with a weight of `exp(3 * missing part)` on the choice and the slice | 0.543 | 0.944 | 9,720 |
| A steeper weight, `exp(10 * missing part)` up to 8 | 0.570 | 0.947 | 9,682 |
| A discount on long leases | 0.616 | 0.943 | 9,688 |

At full size, `3a14199` had 0.637, 0.946 and 48,502, against 0.501, 0.943 and 48,399.

Most expired leases were those of the killed gateway's site, whose uploads start again. The scheduler now
counts that when a lease moves, which took them from 93 to 64 in the three runs.

## What failed

Single runs at the same scale, where the old rule gave 0.43.

- **A weight on the relative throughput,** as the Lagrangian suggests: 0.39 to 0.43. The jobs that suit slow
  boxes least gained least from it.
- **Grants, with a refund for lost leases:** 0.46 to 0.53. It cannot see the leases that the end of a run cuts off.
- **Rates and a sum of past updates:** 0.56 to 0.62, but one task overshot to 0.8 and its useful share fell to 0.90.
  The sum grows for 500 s before the first slow lease ends.
- **A wrong guess.** One version reached 0.594 without the discount. It had a bug: after a failover no lease
  counted as slow, so the long jobs asked for more. That showed that they needed the discount.

## Cost

Slow leases are exposed for longer. When 40% of the boxes disconnect in `headroom`, cut to 700 s and at
`--fleet-scale 0.2`, the useful share falls from 0.880 to 0.834, while the participation rises from 0.13 to 0.61.
