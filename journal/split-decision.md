# When and how to split a merged job

## Problem

The coordinator sees one mean affinity matrix and one mean loss per task for each round. From
those it must choose the time of the split, the number of groups and their members, for rounds of
18 boxes or of thousands, at any learning rate.

All tuning used seeds 1000 to 1039, on recorded traces: five layouts of six classification tasks
(200 runs), the same at a third of the learning rate (30 runs), and the three model families with
rounds of 60 or 300 boxes, half of them stale (240 runs).

## What the traces show

Mean gradient cosine in the `3+3` layout:

| Rounds | 1-4 | 5-8 | 9-12 | 13-16 | 21-24 | 41-44 |
| --- | --- | --- | --- | --- | --- | --- |
| Loss, relative to round 1 | 0.99 | 0.94 | 0.84 | 0.76 | 0.65 | 0.56 |
| Related pairs | 0.045 | 0.166 | 0.193 | 0.142 | 0.068 | 0.035 |
| Unrelated pairs | -0.004 | -0.034 | -0.071 | -0.069 | -0.047 | -0.018 |

In the imaging and sensor families the peak also lies at a loss fall of 10% to 30%, although that
is rounds 3 to 6. So the trigger is the fall of the loss, not a round number.

## Options

Planted partitions recovered, by the trigger, the share of the rounds averaged, and the threshold:

| Loss fall | Rounds used | Threshold | Six tasks, of 200 | Slow, of 30 | Families, of 240 |
| --- | --- | --- | --- | --- | --- |
| 10% | later 2/3 | 0.02 | 189 | 25 | 226 |
| 10% | later 1/2 | 0.02 | 195 | 27 | 231 |
| 15% | later 2/3 | 0.02 | 194 | 28 | 231 |
| 15% | later 1/2 | 0.035 | 193 | 27 | 234 |
| 15% | later 1/2 | 0.02 | 195 | 28 | 236 |
| **15%** | **later 1/2** | **0.01** | 197 | 28 | 236 |
| 15% | later 1/2 | 0 | 196 | 26 | 238 |
| 20% | later 1/2 | 0.02 | 196 | 28 | 237 |

- Waiting while the partition changes within ±0.015 of the threshold gained 1 run of 200. Every
  remaining error separates a related pair, and large rounds make the same errors, so the cause
  is not sampling noise. The rule was dropped.
- A later trigger costs loss. For falls of 10%, 15%, 20% and 25%, unrelated tasks ended at 0.671,
  0.679, 0.693 and 0.718, and `2+2+2` at 0.641, 0.641, 0.644 and 0.648 (12 seeds).
- The first rule also decided at round 60 in any case. A trainer without `train_merged` had lost
  only 4% by then, and recovered 25 of 40 partitions. Waiting up to 150 rounds while the loss
  still falls recovered 40 of 40.
- The rule for a loss that levels off above a 15% fall is meant for fine-tuning. It is tested on
  synthetic curves only.

## Search

The objective is the sum of `affinity - threshold` over same-group pairs, which, unlike the
objective of MAS, compares different group counts. Subset dynamic programming is exact in 13 ms
for 11 tasks, and is applied to each component of the positive scores. Larger components use a
local search. One start per task took 326 ms at 64 tasks, too long for the leader's event loop;
ten starts take 51 ms, and 11 ms at 30 tasks.

## Result

`lomara bench grouping --seeds 0-9`, run once on seeds that no tuning used. Every baseline has
the best of five learning rates on these same seeds; merge-and-split uses 0.1. Every round before
the decision is charged double for the measurement.

| Layout | Recovered, cosine | Lookahead | Loss | Independent | Random split | All-in-one | Cost ratio | At 29% per head |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `3+3` | 10 | 9 | **0.643** | 0.679 | 0.680 | 0.694 | 0.39 | 0.60 |
| `2+2+2` | 10 | 8 | **0.647** | 0.671 | 0.673 | 0.793 | 0.63 | 0.84 |
| `3+2+1` | 10 | 8 | **0.644** | 0.669 | 0.683 | 0.764 | 0.57 | 0.77 |
| `related` | 10 | 8 | 0.627 | 0.673 | | **0.619** | 0.21 | 0.40 |
| `unrelated` | 10 | 8 | 0.681 | **0.667** | | 0.924 | not reached | not reached |

Cosine is the default: it recovered 50 of 50 against 41, and needs no trial steps. The threshold
was tuned for cosine only. The tuning seeds suggest a true rate near 98%.

Merging does not pay for unrelated tasks: they end 2.1% above independent training, and the worst
single task 5.8%. In the clustered layouts the worst task lost 2.6%. With expensive heads, groups
of two save only 16%.

## On a real cluster

`tests/grouping/test_cluster_split.py` runs a family of each model type on three nodes and 80
boxes, with dropouts and stale updates, and kills the leader as soon as each split is visible. The
kill follows the split's commit by tens of milliseconds or more. All nine tasks split as planted
in the five runs that reached a decision.

The first run never reached one: a merged job's first round waited for an order timeout, which
was a bug in the leader. The next two broke the share promise (at most 0.884 at time scale 10, and
0.897 at 3), with the first scheduler. With its next version, `worst_share` was 0.912 and 0.902 at
time scale 10, and 0.926 at 5. The margin is thin at 10, where each failover lasts ten times longer
in workload seconds.

## Rerun on new seeds

The split rule and the search changed after the result above. `lomara bench grouping --seeds 100-119`
at `9ae4dd6` ran once, on seeds that had never been run; `docs/performance.md` has its table. Cosine
recovered 99 of 100 partitions and lookahead 79. The smallest margins are in `2+2+2`, at 2.8% below
independent training against a target of 2%, and in `unrelated`, at 2.2% above against a limit of 3%.
