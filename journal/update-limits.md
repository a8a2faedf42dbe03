# Limits in the ticket

This replaces the design in [outliers.md](outliers.md).

## Problem

The leader chose an update's weight after its receipt, against the largest norms of other boxes. So a box with 31 times the
others' norm was acknowledged and then discounted in every round, while 4 boxes of 400 with a norm of 10⁹ corroborated each
other. Each fix added a special case: held sums, witnesses, divided sums, verdicts in gateways, and tiers of integer changes.

## The rule

An update is rejected before any receipt if its norm exceeds `max_norm_ratio` times the median over boxes.
[Security](../docs/security.md#bounds-on-one-update) has the details. The first release also had a bound in the ticket, and
stalled for good after a jump in the learning rate, because only accepted norms counted. Now rejected ones count too.

`python experiments/update_limits/compare.py` runs FedAvg on scikit-learn's digits: 7 settings, 3 seeds, 40 rounds, and up to 12
boxes with skewed sizes and labels. Each rule uses the previous round. A faulty update is a correct one times 10⁴.

| Limit | Correct updates rejected, of 9,609 | Faulty ones accepted |
| --- | --- | --- |
| 2 × 98th percentile + 1, the constants of TensorFlow Federated's adaptive zeroing | 5 | 0 |
| Half of the model's norm | 59 | 0 |
| 10 × median | 8 | 0 |
| 30 × median, also with the allowance or the floor | 0 | 0 |
| 400 × median | 0 | 1 |
| **400 × median, with the allowance for samples and the floor** | 0 | 31 |

The table omits feedback, which rules out the percentile: among fewer than 50 boxes, one faulty box sets it. These traces would
be served by a ratio of 30: their largest norm was 3 to 9 times the median, and 24 times for a box that joined a converged model with a new
class. But an honest box beyond 30 was the reported fault, and a rejection can stall a task, so 400 lies between the 200 that must pass and the
900 that must not. The allowance and the floor gain nothing here, and cost 30 accepted faults. They remain for inputs that these
1,797 samples cannot give: a hospital with 3,000 times the samples and steps, and norms that converge to 10⁻⁹.

## Whose median

| Option | Outcome |
| --- | --- |
| The last N reports | On paper: a faulty box does not train, so it reports first and most often. |
| The latest norm of each box that has reported | On paper: the first 4 of 400 are a majority. A box therefore enters at its grant. |
| Only boxes with a lease | On paper: with `max_leases = 1`, the first box is alone. A grant therefore carries the number of eligible boxes. |
| All eligible boxes, always | On paper: a task with 20 updates a round on 12,000 boxes would need 6,001 rejections to follow a jump. |
| Recent boxes, at least 31 | Failed a test: 16 faulty boxes that were leased first raised the limit of 400. The first round now counts up to 256. |
| Every box without a norm supports the current value | Failed on real agents, as a tester, a model, found: with 2 of 4 trainers raising, norms beyond the first limit stalled the task. |
| **The same, except boxes without samples or with 3 failed leases in a row** | Failures never leave one box as the majority. |

The value moves only as far as more than half of the boxes agree. So of two boxes neither moves it alone, a single box is its own
majority, and no special case is needed for small tasks. A change of `config` resets nothing: a schedule with a change in every
version would keep the first limit for ever, and a jump of over 400-fold costs only one more lease.

Beyond 256 boxes a hash of the name selects the sample, which bounds the state and favours no fast box.

| CPU µs for each update: grant, order, release, commit and publication | `9d0441e` | Now |
| --- | --- | --- |
| 10 boxes, sums of 1 | 115 to 124 | 80 to 81 |
| 250 boxes, sums of 1 | 88 to 115 | 89 to 109 |
| 250 boxes, sums of 10 | 38 to 48 | 23 to 34 |
| 5,000 boxes, sums of 1 | 80 to 106 | 52 to 65 |
| 5,000 boxes, sums of 10 | 33 to 45 | 23 to 25 |

These are 3 alternating runs of 20,000 updates on the state machine alone, on a busy machine.

## The first limit

It is 10 for each parameter. A multiple of the model's norm would stop a zero model, and let a constant table admit 10⁹. In six
settings the largest first norm was 0.2% to 1.6% of that limit. With 12-bit inputs, BatchNorm's variances made it 6,800 times
the limit, which costs each box one lease. A separate limit for statistics was rejected on paper, as a second norm in every report.

## Retries

Excluding a rejected box until the limit rises would stall a task after one transient fault. So the box gets the scheduler's usual
backoff, which a rise that admits its norm ends at once.

## With `min_sum_size`

- A rejection carries no norm, and counts as the limit that it exceeded. A majority thus raises the limit 400-fold with each attempt.
- A sum's mean norm would count one large update once for each member, so a slowly diverging box would raise its own limit. The
  median is one box's norm. So the mean is divided by the power of 4 that brings it nearest to the median: the coarsest step that
  still admits 200 times and rejects 900 times. A majority within one sum counts as the whole sum.
- The first design overlooked that norms of 49, 49 and 51 around a limit of 50 never form a sum of 3, so the leader learns none of
  them. A rejection therefore lists the waiting updates that are within `max_norm_ratio` of it, which count as 10 times the median.

## What no rule can decide

An honest box can send the bytes of any faulty one: see [K5](bugs/bug-K5-honest-box-is-outlier.md), [K7](bugs/bug-K7-false-sample-count.md),
[K24](bugs/bug-K24-integer-corruption.md) and [7.184](bugs/bug-7.184-mask-hides-outliers.md). The comparisons of sample counts and of integer changes were such
guesses, and are deleted. A box beyond the limit gets an error that names the key.

## Histories of earlier releases

The checker's outlier logic was deleted with the mechanism, which was a mistake: stored histories still list outliers. It then
believed every reduced weight, and counted a pending outlier toward `min_updates`, so a correct history of `9d0441e` was reported as
broken. The check is back for those histories, and a claim without evidence leaves `exactly_once` not evaluated, with the lease's number.
