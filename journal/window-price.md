# One price for each task, and what each mechanism gains

## Problem

A job's priority follows a running balance with five corrections. A model with one price, the lag of the worst open window,
had kept the share more often, though with elastic leases. Does that price also suit fixed leases, and which mechanisms still pay?

## The price

`experiments/window_price/sweep.py` has it. All runs are at `690318ec` with default settings, on tuning seeds. Each cell has the workloads
that keep 0.90, the mean worst share (limited to 0.96), the mean worst useful share and the updates an hour.

| Lag | 36 extreme | 16 small synchronous | 12 without suspension | 8 generated |
| --- | --- | --- | --- | --- |
| **Running balance (kept)** | 15, 0.849, 0.681, 277 | 5, 0.876, 0.854, 1,654 | 12, 0.937, 0.698, 1,023 | 8, 0.948, 0.727, 1,051 |
| Worst window, against 0.98 | 14, 0.843, 0.673, 269 | 6, 0.873, 0.851, 1,676 | 12, 0.936, 0.709, 1,023 | 8, 0.952, 0.746, 1,060 |
| Against 1.00 | 13, 0.840, 0.692, 272 | 6, 0.867, 0.846, 1,679 | 11, 0.935, 0.717, 1,022 | 7, 0.947, 0.746, 1,049 |
| Against 0.98, and one formula for all synchronous jobs | 11, 0.825, 0.658, 272 | 5, 0.869, 0.849, 1,649 | 12, 0.936, 0.716, 1,018 | 8, 0.954, 0.747, 1,056 |

The price is as good within the noise, and no better. It also failed two share tests on boxes without suspension, and a job that is owed
under a lease a window still needs the balance, which leaves a saving of a few dozen lines. So the balance stays, and the root sends no prices:
it moves [quotas by each cell's lag](cells.md). The price was not compared on elastic leases, which already use the worst window.

## Switching mechanisms off

One comparison of 76 workloads resolves too little, so each of 1,099 runs under the price drew all 39 switches and constants at random.
A regression with one intercept for each workload gives each change of the worst share, in thousandths.

| Switched off | Extreme (±3) | Small synchronous (±6) | Without suspension (±5) |
| --- | --- | --- | --- |
| Revocation | -19 | -14 | -17 |
| Extension of synchronous rounds | -2 | -27 | -7 |
| Last starts | -5 | -21 | -3 |
| Idle slots | 2 | 9 | -19 |
| Pacing | -12 | -1 | 11 |
| The extra lag at `max_leases` | -2 | -6 | -13 |
| The penalty on large compute slices | 4 | 8 | 3 |

No other mechanism moved the mean of all runs by two standard errors, nor did the lag's scale, the horizon, the floor or the running factor.

**Wrong guess:** that those could then go. Each serves a case that the generator seldom draws.

- Without 15 of them, 19 more scenario tests failed. Long leases that arrive on boxes without suspension fell from 0.89 to 0.62.
- The price without four of them (a round's own target, suspension within grace periods, and two rules against extensions) took
  `all-synchronous` from 0.772 to 0.612 on seeds 0 to 7.

So nothing was deleted. A smaller scheduler needs elastic leases by default, or giving up those cases.

## Five mechanisms, one at a time

With queued grants and training times for each box, five of the larger mechanisms were switched off again, under the running balance. The generated workloads are the first from seed 13000 with
at most 250 boxes, cut to 1,000 s. The synchronous ones have 2 to 4 tasks on 40 boxes. Each cell has the mean worst share (limited to 0.96), the mean worst useful share, and the change of the updates an hour.
That change covers only the 6 or 5 workloads of a generated column in which every task has updates.

| Switched off | 8 generated | 8 without suspension | 12 synchronous | 14 extreme | A test that then fails |
| --- | --- | --- | --- | --- | --- |
| Nothing | 0.955, 0.903 | 0.945, 0.902 | 0.888, 0.889 | 0.883, 0.803 | |
| Placement by the program's prices | 0.955, 0.915, -0.3% | 0.947, 0.892, -0.2% | Equal | 0.882, 0.801, +3.5% | `suspended-lease-on-throttled-link`: 0.893 for 0.918 |
| Grace periods and overtime | 0.954, 0.901, -0.5% | Equal | Equal | 0.874, 0.785, +5.9% | The same: 0.882 |
| Idle slots | 0.955, 0.902, 0.0% | 0.946, 0.890, +0.6% | 0.872, 0.876, +0.4% | 0.872, 0.782, +0.1% | `test_box_without_room_keeps_a_slot_until_the_receipt` |
| Contention of synchronous jobs | Equal | Equal | 0.863, 0.866, -1.1% | Not run | `test_equal_synchronous_tasks_stay_in_phase_despite_jitter` |
| Phases: common extensions, peer waits, overlaps and `_blocks_round` | Equal | Equal | 0.878, 0.881, -3.2% | Not run | The same |

The standard error of a change in the share is up to 0.012 in the last two columns, and 0.003 in the first two. Each switch ran with two or three of the test files.

Nothing was deleted, since each switch fails a test. Placement has the weakest case: no mean share fell by more than 0.001 without it, and the workload that fails was chosen for grace periods.
`test_large_compute_slices_go_to_the_boxes_with_more_compute_per_slot` also passes without it. These fleets are small, and it was not switched off in `consortium`.

## Rounds stay in phase

That fall showed the cause of the bad seeds of `all-synchronous`. Its tasks with long leases share one `round_seconds`, and get their slots from each
other's seals. An extended round opens alone, after tasks with short rounds have taken those slots. The rule against that held only while
boxes awaited their decisions. Such a job's round is now never extended.

On seeds 100 to 107, which served for tuning, the mean worst share rose from 0.725 to 0.800, and the least from 0.44 to 0.78.
Seeds 300 to 307 had no such collapse, and gained less: from 0.801 to 0.819. Their useful share rose from 0.761 to 0.772, and their updates an hour fell from 1,902 to 1,892.

## Slow boxes and first downloads

A job asks slow boxes for 70% of their proportional updates, since more made large native updates [compete](slow-box-participation.md).
A `quantized` job now asks for 88%. Raising it for every job with short uploads did as well for `consortium` (0.901), but took a native test to 0.899.

`consortium` then has a participation of 0.886 instead of 0.742, a useful share of 0.958 instead of 0.960, and 104,094 updates an hour instead of 104,044.

A task's first downloads are its distinct boxes times the size of that download, so no selection lowers them without using fewer boxes. A tripled preference for
boxes with a cached model cut them by 11% at a tenth of the fleet, cut the pairs of a task and a contributing box by 24%, and gained 0.2% of updates. It was dropped.

## The useful share with `quantized`

Of generated seeds 0 to 15, 6 reach 0.90, and the median is 0.83. In 7 the worst task is cancelled, which discards its running leases: half a lease of 240 s
is 0.2 of its last window, and the scheduler does not know of a cancellation beforehand. In the other 3, long leases vanish with their boxes.
Adding that loss to the price's target did not raise the useful share of native workloads, and cost 0.015 of the share without suspension.

## Results on new seeds

With both changes and default settings, from seed 11000. The shares are medians over the workloads.

| Workloads | Keep 0.90 | `worst_share` | `worst_useful_share` | `updates_per_hour` |
| --- | --- | --- | --- | --- |
| Generated | 48 of 50 | 0.947 | 0.817 | 1,095 |
| Without suspension | 43 of 50 | 0.937 | 0.821 | 1,058 |
| Extreme | 18 of 50 | 0.833 | 0.701 | 454 |
| The others, if a tenant takes 4 times as long as it declares | 18 of 20 | 0.944 | 0.852 | 815, of the workloads in which every task has updates |

The last row's misses, 0.895 and 0.886 on seeds 11009 and 11012, keep the share without the error. They now [keep it](training-times.md#understated-jobs-yield) with the error too.
