# Buffered rounds, the staleness divisor and lossy encodings

## Problem

A 200 MB update takes a 5 Mbps box 320 s to upload. Synchronous rounds either wait for it or
exclude it. Buffered rounds accept it late, but stale deltas may train worse. This settles the
default `max_staleness`, the formula of the mean, and what the lossy encodings gain.

`OPENBLAS_NUM_THREADS=1 python benchmarks/convergence.py` runs one task on 40 slots of 400 boxes
in virtual time, a quarter of them under 8 Mbps, with dropouts. The tiny models really train
through the production encoding and aggregation. Times are medians over 10 seeds, in seconds, to
90% of the way from version 0 to the best score of any setting. Scores are means after 9,000 s:
accuracy for imaging and text, R² for sensor. "Slow" is slow-box participation.

The scheduler is a stand-in: it leases a random box that can finish in time, at its full uplink.
Slow boxes hold the same kind of data as fast ones, so excluding them costs little accuracy here;
in a consortium it would exclude whole hospitals.

## The divisor

The first formula divided by the sum of the staleness-discounted weights. When a round is shorter
than a lease, every update is stale, the discount cancels, and full-size steps arrive late. If
local training converges, that recurrence is unstable for a lag of 1 or more. Dividing by the
undiscounted weights, as FedBuff does, shrinks the step instead.

| `max_staleness`, round | Divisor | Imaging | Text | Sensor |
| --- | --- | --- | --- | --- |
| 1, 120 s | discounted | 2,676 s, 0.699 | 1,536 s, 0.720 | 1,235 s, 0.723 |
| | **undiscounted** | 3,277 s, 0.703 | 1,776 s, 0.723 | 1,472 s, 0.722 |
| 2, 180 s | discounted | 3,600 s, 0.696 | 2,250 s, 0.724 | 1,980 s, 0.719 |
| | **undiscounted** | 4,590 s, 0.699 | 2,700 s, 0.728 | 2,250 s, 0.718 |
| 2, 60 s | discounted | 3,070 s, 0.676 | 2,177 s, 0.691 | 2,003 s, 0.705 |
| | **undiscounted** | 3,115 s, 0.690 | 2,123 s, 0.704 | 1,280 s, 0.722 |
| 4, 60 s | discounted | 3,870 s, 0.685 | 2,134 s, 0.705 | never, **0.160** |
| | **undiscounted** | 2,584 s, 0.700 | 1,534 s, 0.721 | 1,414 s, 0.722 |

A first run with 3 seeds and a 95% target suggested that the undiscounted divisor was simply
better. With 10 seeds it is a trade-off: typically 10% to 25% slower where both are stable, but it
never diverged. We chose it, because a default must not diverge. A task can recover the speed with
`learning_rate` above 1. The other divisor remains in the benchmark.

## Buffered against synchronous

| `max_staleness` | Round | Slow | Imaging | Text | Sensor |
| --- | --- | --- | --- | --- | --- |
| 0 | 180 s | 0 | 3,420 | 2,610 | 1,620 |
| 0 | 300 s | 0.16 | 4,950 | 2,850 | 2,700 |
| 0 | 420 s | 0.53 | 6,300 | 3,990 | 3,570 |
| 1 | 120 s | 0 | 3,277 | 1,776 | 1,472 |
| 1 | 300 s | 0.81 | 5,700 | 3,450 | 3,300 |
| **2** | 120 s | 0.26 | 3,449 | 2,383 | 1,780 |
| **2** | 180 s | 0.87 | 4,590 | 2,700 | 2,250 |
| **2** | 300 s | 0.92 | 6,000 | 3,600 | 3,000 |
| 4 | 120 s | 0.92 | 4,182 | 2,081 | 1,833 |

We expected buffering to be faster outright. It is not: at the same round time it is 10% to 25%
slower, and synchronous rounds that drop every slow box are about as fast as anything. What
buffering buys is participation. Among settings with at least 0.5, `max_staleness = 2` reaches the
target 1.4 to 1.6 times sooner than synchronous rounds. A staleness of 4 gains a further 10% to
25% with shorter rounds, but if every update lags by 4 its step (0.45) is above the stability
limit of a fully converging trainer (0.35). At a lag of 2 it is 0.58 against 0.62. The default stays 2.

## Encodings

| Encoding | `max_staleness`, round | Slow | Imaging | Text | Sensor |
| --- | --- | --- | --- | --- | --- |
| native | 0, 420 s | 0.53 | 6,300 s, 0.689 | 3,990 s, 0.728 | 3,570 s, 0.712 |
| bfloat16 | 0, 420 s | 0.67 | 6,300 s, 0.696 | 3,360 s, 0.735 | 3,570 s, 0.713 |
| int8 | 0, 420 s | 0.82 | 6,090 s, 0.699 | 3,570 s, 0.736 | 3,570 s, 0.714 |
| native | 2, 180 s | 0.87 | 4,590 s, 0.699 | 2,700 s, 0.728 | 2,250 s, 0.718 |
| bfloat16 | 2, 120 s | 0.93 | 2,700 s, 0.707 | 1,560 s, 0.737 | 1,560 s, 0.725 |
| int8 | 2, 120 s | 0.96 | 2,640 s, 0.714 | 1,440 s, 0.735 | 1,440 s, 0.727 |
| int8 | 2, 60 s | 0.44 | 1,889 s, 0.715 | 1,020 s, 0.732 | 930 s, 0.732 |

The gain is all in time: shorter uploads allow shorter rounds with the same participation, which
reach the target 1.4 to 1.9 times sooner. With the same boxes and batches for 30 rounds (5 seeds
of each family), neither encoding moved a score by more than 0.0005.
They stay opt-in, because these models are tiny and have no outliers in their deltas.
