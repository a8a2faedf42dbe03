# Incomparable versions keep their models

## Problem

A site with `min_sum_size` evaluates no version twice, so two versions whose means have other boxes or settings have no common measurement.
A chained index estimated their order, and the loser's model was deleted ([16.78](bugs/bug-16.78-best-freezes-after-pooled-outage.md)).
A panel with other boxes for each version never left its first one ([16.102](bugs/bug-16.102-large-pool-keeps-first-version.md)).

## What cannot be decided

Boxes a, b and c evaluate versions 0, 1 and 5, and only a and b evaluate 2, 3 and 4. The means are -1, -2, 7, 6, 5 and -3. They arise if the
losses are 9, 8, 7, 6, 5 and 7 and c adds -30, and also if they are the means themselves and c adds 0. The best version is 4 in the first case
and 5 in the second, so every rule is wrong in one. A further mean of version 4 or 5 would share boxes with its first, and their difference would reveal c.

In general, let each box add an unknown constant. The best version of each set of boxes is then the true best for some constants, if those sets are
linearly independent. With a bound of *n* models and *n* + 1 such sets, some possible best must go. It can only be reported.

## Decision

Deletion and selection are separate.

- **Only a comparable result deletes.** A decided version is compared with every unbeaten one. The unbeaten keep their models: `best`, and up to 5 `incomparable_versions`. Any further one goes to `skipped_versions`.
- **An estimate selects.** Each box and each revision of the settings has an offset, and `best` has the least mean without them. A diagonal Kalman filter learns the offsets from the steps at which they enter or leave. This replaces the chain's two estimates, its references and its rule for plateaus.

| Rejected, on paper | Why |
| --- | --- |
| Asking the pool again | It puts a box into two means of a version. |
| Dividing a site into fixed means of `min_sum_size` boxes | An outage would then disturb one of them. But a site of 3 cannot be divided, and a large one would release far more about its boxes than one mean does. |
| Listing them in `undecided_versions` | Programs wait for that to become empty, and it never would. |
| A full covariance | It is quadratic in the panel, in the replicated state. |

## Measurements

`python experiments/pooled_best.py 5000 200` gives 200 generated tasks of 40 versions to `update_standing`, for each row. The constants were chosen on seeds 0 to 99.
The excess is the selected version's loss on all boxes minus the true best's. Before, only `best` kept its model.

| Boxes | Change | `best` is right: before, after | True best is kept | Mean excess: before, after | Largest: before, after |
| --- | --- | --- | --- | --- | --- |
| 3 | 1 to 3 outages | 164, 159 | 191 | 0.0009, 0.0009 | 0.026, 0.022 |
| 6 | 1 to 3 outages | 157, 165 | 194 | 0.0016, 0.0011 | 0.104, 0.023 |
| 4 | One joins | 153, 173 | 193 | 0.0033, 0.0008 | 0.081, 0.030 |
| 4 | One leaves | 138, 163 | 176 | 0.0027, 0.0007 | 0.055, 0.017 |
| 3 | The metric's scale | 148, 148 | 200 | 0.0195, 0.0195 | 0.674, 0.674 |
| 3 | The learning rate | 197, 197 | 200 | 0.0006, 0.0006 | 0.050, 0.050 |
| 3 | Divergence at an outage | 200, 200 | 200 | 0, 0 | 0, 0 |
| 6 | 10% miss each version | 79, 93 | 193 | 0.0156, 0.0041 | 0.290, 0.042 |
| 30 | 5% | 21, 78 | 174 | 0.2616, 0.0033 | 1.816, 0.025 |
| 300 | 2% | 0, 134 | 195 | 0.8946, 0.0004 | 1.827, 0.004 |
| 30 | 5%, and a spike of the loss | 13, 79 | 178 | 0.3641, 0.0053 | 1.826, 0.287 |

A true best that is not kept was forced out by the bound and listed, or lost a comparison on boxes that both versions had. The generated boxes disagree about the
versions, so the latter happens without `min_sum_size` too. The best kept version's mean excess is at most 0.0007 in every row.

One decision with 12,000 boxes took 50 ms of CPU with equal boxes and 150 ms with 2% missing, against 71 and 135 ms before. Those are single runs on a loaded machine, where the old code also took 57 and 95 ms.

## What failed

These are from earlier forms of the generator, with 100 tasks.

- An offset's deviation of 10 steps was better than 30 for 30 boxes (excess 0.0026 against 0.0050), and slightly worse for 3. With 100, the excess for 300 boxes was 0.0017 against 0.0003. It is 20.
- A bound of 10 kept the true best of 30 boxes in 99 tasks instead of 85, but gained only 0.0003 of loss, for models that no quota reserves.
- The first filter learned the recovery from a spike as the boxes' offsets, and ranked by that from then on: an excess of 0.163, against 0.005 once a reversal counted for the model.
- The filter left 2% of a step to the model even with three boxes, so the first version after a hard box's departure beat the best one before it. Now they tie.
- I expected the comparison to be the only way to lose the model. A run on real processes lost it in the backlog instead, which a dead box had filled.

## What remains

- A new member evaluates only `best` again, so an incomparable version stays until its own boxes and settings return.
- A change of `config` that raises the metric's scale counts against the later versions, since a learning rate can do the same.
- If some site's pool is unchanged, two versions are compared on that alone, however small it is.
