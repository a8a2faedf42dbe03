# Synchronous rounds of whole leases at max_leases

[The offline search](share-bounds.md) found schedules for the misses that a task's own settings cause. The rounds developer, a model, tried to bring their decisions into the scheduler. Figures are simulated unless noted.

## The problem

A synchronous task that is owed all of its `max_leases` can never repay an idle slot. The scheduler extended its round only once slots were idle, and just far enough for the estimate of one more lease.
On an unmeasured box that lease often expired, so the useful share was far under the share.

## The design

`scheduling/whole_rounds.py` plans such a round when it opens, in place of the extension into idle slots.

1. The round lasts a whole number of mean leases: at least four, if twice `round_seconds` allows that.
2. Its delay and its deadlines are half a lease later. The last upload ends the delay.
3. No lease starts in the last half of a lease, unless the round lacks `min_updates`.
4. A slot's last lease goes to the idle, measured box that would end nearest to the planned time.

## Results

Each row has 40 workloads of 1,200 s with seeds from 5000, which chose no constant. Rounds last 60 to 180 s, leases 10% to 85% of that, and `max_leases` is 3 to 20. Each cell is before, then after.

| Workloads | Pass | Mean share | Mean useful share | Updates | Versions |
| --- | --- | --- | --- | --- | --- |
| Alone, with `speed_sigma` up to 0.3 | 22, 34 | 0.910, 0.937 | 0.851, 0.931 | 9,759, 9,709 | 352, 319 |
| Alone, with few boxes, dropouts and `speed_sigma` up to 0.5 | 8, 28 | 0.863, 0.893 | 0.779, 0.868 | 8,822, 8,669 | 369, 320 |
| The same, beside one to four other tasks | 5, 11 | 0.816, 0.847 | 0.798, 0.823 | 40,049, 39,856 | 443, 358 |

The limited task lost its pass in none. **In the last row, the other tasks all kept their shares in 33 workloads before, and in 30 now:** 0.905, 0.926 and 0.900 fell to 0.877, 0.893 and 0.884, each with a `speed_sigma` of 0.5, while the limited task gained 0.04 to 0.09.
One more fell from 0.916 to 0.805, where synchronous tasks filled the fleet. The rule therefore leaves out such tasks, which is the only decision that these seeds influenced.

The earlier expected failure rose from 0.849 to 0.921, and its useful share from 0.761 to 0.915. Its updates an hour fell from 621 to 531, with 6 versions for 7 and 163 leases for 165.

On real processes at six times the speed, a task with five leases of 55 s and `round_seconds = 100` on 50 boxes got a share and a useful share of 0.964. The earlier scheduler was not run there.
`consortium` has no `max_leases`, and gave the same report before and after, at a fleet scale of 0.03 for 900 s.

## Options

These are the passes of 32 other workloads of each of the first two kinds. The earlier scheduler passed 19 and 10.

| Option | Pass |
| --- | --- |
| A round leaves half a lease before twice `round_seconds`, as the offline policy does | 22, 21 |
| The same, without the choice of the last box | 11, 8 |
| It leaves 0.15 of a lease | 27, 20 |
| That, with at least six leases | 28, 18, with 8% fewer versions |
| That, with leases planned 1.0 or 1.12 times their mean, in place of 1.05 | 27, 18 and 26, 18 |
| That, with a delay of half a lease in place of one | 28, 21 |
| The design above | 29, 21 |

`MAX_LEASES_LAG_SECONDS` for synchronous tasks gave 11 passes of 32 beside other tasks, as the design above does without it.

The scheduler grew by about 70 lines, since tasks without `max_leases` still need the extension into idle slots.
