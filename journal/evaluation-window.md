# Evaluations get the time that other work leaves

A flood of evaluations halved the receipts of training tasks ([16.81](bugs/bug-16.81-saturated-leader-at-the-limits.md)).
100 cohort tasks ask 1,000 boxes for 4,096 values each, about 2,000 results a second. Another 500 boxes give about 500 receipts a second, which takes half of the leader's core.
A task of another tenant has 10 boxes of its own. Three nodes and the fleets share six cores.

## Where the time went

The load generators were not the cause: they used under half a core, and the cores were 56 to 70% busy. The leader used 92 to 95% of its own.

| Work | The leader's samples |
| --- | --- |
| `compact_arrays`, which the worker had already run | 24% |
| Grants | 16% |
| Reviews of the panels, within their own budget | 15% |
| Committing the results, mostly `np.array` of a list | 10% |
| Decoding the frames | 6% |

Nothing limited that work. Each worker could have 512 KiB of evaluations uncommitted, and every other report waited behind them in its link.
Each result also freed a slot, so the queue of changed boxes was seldom empty, and the search for idle boxes comes after it.

## Options

- **Cheaper results** leave the leader saturated, only at a higher rate. They were built too: a conversion through `struct` takes 26 µs instead of 105.
- **`pause_seconds`** needs no new field, but each pause ends with a burst of the whole window. Not built.
- **A limit on grants** needs the cost of a result before it exists, and a second division among the tasks. Not built.
- **A fixed part of the leader** slows a cohort on an idle cluster as much as on a busy one. Not built.
- **A window of bytes** was chosen, like that of the [joins](joins.md). It shrinks while the leader uses over 75% of its core or frames wait, unless deferred reports take under 8% of its time.
  A waiting result holds its slot, so the grants follow. Its lease's expiry is extended, as in a pause.

The results then wait at the workers, where a turn for each box would put another tenant's behind 1,000 others. So tenants take turns first.

## Figures

Each row is one run of 60 s, on a machine with other load. In those marked †, the other tenant's task also evaluates each version. None had an election, and no `pause` took over 1.2 s.

| Boxes | Code | Receipts a second | The other tenant's | Evaluations a second |
| --- | --- | --- | --- | --- |
| Separate | Before | 270 | 121 of 152 | 360 |
| | Before † | 266 | 94 of 153 | 350 |
| | Only the window | 482 | 150 of 150 | 97 |
| | With cheaper results and turns | 470 | 150 of 151 | 137 |
| | The same † | 458 | 143 of 153 | 122 |
| | With a faster decrease during a backlog † | 484 | 150 of 150 | 118 |
| 500 only evaluate, and the training ones do both | Before | 228 | 76 of 154 | 300 |
| | After | 342 | 150 of 152 | 68 |
| Without the training, for 30 s | Before | | 60 of 74 | 420 |
| | After | | 80 of 75 | 260 |

The first 30 s are the worse ones: 429 and 443 receipts a second, and 458 with the faster decrease.
The cost is the flood's own speed. Smaller batches also make each result dearer, because a review follows fewer of them.

## What remains

- A result that waits keeps its slot from other tenants on the same box, and a reconnection of that box waits behind it.
- Each link may always have one result uncommitted, so very many workers raise the least rate.
- A worker of 0.5.0 ignores the window.
