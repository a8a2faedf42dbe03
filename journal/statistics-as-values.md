# Statistics are averaged as values

## Problem

A box's running mean converges to its data within one lease, so its delta is the whole distance from its base. Added to a
later version, a stale delta repeats a correction that was already made. With the default `max_staleness`, a mean of 3.0
was published as 5.1 and then 1.7. Variances were safe only because a negative result kept its old value. No test saw it:
each compared a version with the formula, and none the formula with its purpose.

The result must be `sum(weight * (base + delta)) / sum(weight)`. Boxes upload deltas and stored sums hold deltas, so the
question was where the bases come from.

## Where the bases come from

| Option | Outcome |
| --- | --- |
| Boxes upload values | Rejected on paper: it breaks the box protocol, clipping and norm limits. |
| The worker adds the base to each sum | Rejected on paper: a worker or gateway needs the base before each receipt, a sum's norm no longer bounds its updates, and stored sums change meaning. |
| Retain each base model | Rejected on paper: a round reads up to `max_staleness` whole models, for tensors that are a small part of one. |
| A small blob for each version | Rejected on paper: a new kind of blob for splits, backups, repair and recovery, and a fetch for each base. |
| **Rows in the optimizer state** | Built. That blob already passes through all of those. An aggregation copies the rows that an open lease or a waiting update needs. |

The leader totals the weights by base version from the round's entries, so compaction needs no change. An entry stores its
base version: its staleness is relative to a version number, which falls if a recovery discards the sealed round.

A model without statistics has no state and no plan after its first round. A `fedavg` task with statistics stores one more
small blob in each round, in parallel with its model, and none with `max_staleness = 0`.

After an upgrade or the loss of a state, the next aggregation reads the bases from retained versions. If one is gone too,
the version keeps its statistics. Taking the latest version for the base would repeat the bug, and the affected updates cannot
be left out of a compacted sum.

## Error feedback

A residual corrects an error that stays in the model. A statistic's value replaces the earlier ones, so its residual only adds
the rounding error of an old, large delta to a new value. Agents keep none for statistics.

## Declared variances

The inference from a positional model's values ([K6](bugs/bug-K6-guessed-variances.md)) is deleted. A candidate is a non-negative
vector after another of its size. Asking about every non-negative vector would refuse a plain network whose one output bias
happens to be positive. The released rule for tensors in `buffer_tensors` stays as the key's default, since named models rely on it.

We assumed that a plain mean of fresh updates cannot be negative. It can: if every box reports 0, float32 rounding of
the weighted deltas leaves about -1e-7. Where the key is optional, such a result now becomes 0.

## A real network

`benchmarks/stale_batchnorm.py`: the digits example's CNN on three boxes, with every update at one staleness. Mean test
accuracy of versions 41 to 60, as the range over 3 seeds.

| Optimizer | Statistics as | Staleness 0 | 2 | 5 | 10 |
| --- | --- | --- | --- | --- | --- |
| `fedavg` | deltas | 0.97 | 0.96–0.97 | 0.21–0.30 | 0.12–0.18 |
| | values | 0.97 | 0.96–0.97 | 0.45–0.81 | 0.32–0.76 |
| `fedadam` | deltas | 0.97–0.98 | 0.79–0.88 | 0.18–0.24 | 0.12–0.18 |
| | values | 0.97–0.98 | 0.79–0.88 | 0.44–0.56 | 0.47–0.57 |
| `fedavgm`, `learning_rate = 1` | deltas | 0.97 | 0.11–0.13 | 0.11–0.19 | 0.07–0.17 |
| | values | 0.97 | 0.10–0.11 | 0.12–0.20 | 0.08–0.18 |

A first version ran on a real cluster. The scheduler paced its short leases, so the staleness varied from 0 to 4 between seeds.

## The trained tensors are unstable too

We expected the fix to restore 0.96 at a staleness of 5. It did not, and the remainder is not in the statistics: with the test
batch's own, the accuracy is only 0.02 to 0.05 higher. The weights follow a delayed recurrence, whose limits
`tests/aggregation/test_stability.py` confirms within 10%. Variants, in plain NumPy on the same network:

| Rule | Staleness | Accuracy |
| --- | --- | --- |
| `fedavg` as documented | 3 | 0.87–0.96 |
| `fedavg`, `learning_rate = 0.3` | 5 | 0.95 |
| `fedavg`, discount `1 / (1 + s)` | 5; 10 | 0.95–0.96; 0.94–0.96 |
| Every tensor averaged as values | 5; 10 | 0.96; 0.94–0.95 |
| `fedavgm`, `learning_rate = 1` | 1 | 0.10–0.21 |
| `fedavgm`, `learning_rate = 0.1`; `0.03` | 2 | 0.96–0.97; 0.95–0.96 |
| `fedavgm`, momentum over `1 + s` | 1; 2 | 0.71–0.82; 0.58–0.69 |

The discount stays, because programs and checkers rely on it and `fedavg` is stable at the default `max_staleness`. The
manual states the limits beyond it.

## The default rate of `fedavgm`

It failed under default settings, so its default rate now follows the staleness. Accuracy over 2 seeds, where `S` is the round's
mean staleness. The last column is the error, from 1, after 600 rounds of a scalar trainer that converges in each lease.

| Default rate | Constant 2 | Constant 10 | Each update 0 to 2 | Each round 0 or 2 | Scalar, each round 0 or 2 |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.11 | 0.08–0.11 | 0.23–0.33 | 0.53–0.67 | 1e44 |
| `1 - 0.9 *` the stale fraction | 0.96–0.97 | 0.78–0.91 | 0.74–0.97 | 0.96–0.98 | |
| `1 / (1 + 9 S)`, on the delta before the momentum | 0.95 | 0.81–0.86 | 0.96–0.97 | 0.95–0.97 | 1e16 |
| `1 / (1 + 9 S)` | 0.96 | 0.93–0.95 | 0.95–0.96 | 0.96–0.97 | 6e14 |
| **The same, with `S` at least 0.9 of the previous one** | 0.96 | 0.93–0.95 | 0.96 | 0.96 | 1e-8 |

The network alone would have chosen a rate without memory. Only the scalar trainer showed that a fresh round then applies the
stale rounds' momentum at full size.
