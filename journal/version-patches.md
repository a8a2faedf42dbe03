# Versions are published as patches

## Problem

Once updates have a fraction of a bit a parameter, the download is over 99% of a lease's bytes. A lossless difference of two float32
versions took 10.9 bits in the prototype, so the versions themselves must be rounded.

## Decision

The server publishes `previous + levels * step`, and keeps what that drops in the optimizer state. That blob already survives
failovers, splits, backups and restores, and a recovery already resets it, so the residual needed no rule of its own.

- **A job owns its chain,** not its versions. Boxes of a merged job download the composed model, which is no member's version.
  A patch only saves bytes, so an unreadable one is dropped at once: it stalls nothing and leaves no backup incomplete.
- **The leader does not know what a box holds.** Each grant lists the chain, and the box chooses. Tracking it would add boxes times jobs entries to the
  replicated state. The scheduler keeps an estimate, which it trusts only after a cache hit: a plan for a patch on a box that
  needs the whole model ends in an expired lease.
- **One pass for a chain.** Each block of 262,144 values goes through all patches in the CPU cache, and is hashed and written once.
- **A dead zone.** At 8% nonzero levels, nearest rounding of a normal distribution has its threshold at 1.75 deviations and reconstructs at 3.5, though
  the values beyond the threshold average 2.15. By calculation it removes 22% of the variance, and a threshold of 0.75 steps 37%, at the same size.
- **A step for each tensor.** One step for all minimizes the squared error, but a tensor of a small scale would then never change. One ratio of step to deviation
  has the same fault for a tensor whose changes have equal magnitudes, as Adam's do.
- **Small tensors are exact, within an allowance.** A plain size limit was a wrong first guess: it left every rank-4 LoRA matrix exact.

## The rate follows the chain's length

In simulated `consortium` runs at fleet scale 0.05, with transfers cut 30-fold, a returning box was 1.05 to 2.6 versions behind, by task, with the workload's own rounds. With rounds
of 60 s it was 2.6 to 8.5 behind. A fixed 1 bit would cost 1/31 to 1/4 of float32 for a lease. So boxes report their patch counts, and the planned rate is 1.7 bits over the mean.

## Error feedback can diverge

The design assumed that a residual only delays a change. It does more: boxes train the rounded model, so each round repeats a part of the residual, and a value
that waits 25 rounds for a level has collected its correction 25 times. No test with independent deltas shows this.

Here each round moves 20,000 values a fraction of the way to a noisy optimum, without staleness. The error starts at 1, and is given after 80 rounds:

| Fraction | Exact | 1.7 bits | 0.85 | 0.5 | 0.25 |
| --- | --- | --- | --- | --- | --- |
| 0.02 | 0.2 | 0.2 | 0.2 | 0.19 | 0.19 |
| 0.1 | 0.012 | 0.012 | 0.012 | 0.016 | **1.5** |
| 0.3 | 0.021 | 0.021 | 0.026 | **11** | **24** |
| 1 | 0.05 | 0.054 | **44** | **51** | **82** |

| Option | Result |
| --- | --- |
| Decay the residual | On paper: it is stable only if half is dropped in each round, which slows every task and makes no version exact. |
| Never let a step grow | On paper: the error is bounded, but stays at the size of the first change. |
| Always 1.7 bits | Stable, but a box that is 4 versions behind downloads 1/5 of the model, also when the changes are noise. |
| Regress the round's change on the residual, and take `2.5 * slope ** 0.55` bits, up to 1.8 | Stable with `fedavg`, but it takes a steady drift for feedback. Real training and the simulated fleet both got the highest rate, and `consortium` downloaded 1/14. `fedavgm` still diverged. |
| The same, with a moving average of the changes as a second variable, at a decay of 0.5 | It misses delayed feedback: at a staleness of 2 the error reached 250. |
| **At a decay of 0.95: `3 * sqrt(slope)` bits up to 1.8, and 4 bits above a slope of `1.2 / (1 + staleness / 4)`** | Chosen. The average costs a sample of at least 16,384 values of each tensor in the optimizer state. |

The error after 160 rounds, and the mean rate, at a planned 0.25 bit:

| Fraction | Staleness | Optimizer | Exact | First regression | Chosen |
| --- | --- | --- | --- | --- | --- |
| 0.02 | 0 | `fedavg` | 0.043 | 0.043, 1.86 bits | 0.039, 0.40 |
| 0.3 | 0 | `fedavg` | 0.021 | 0.024, 1.02 | 0.021, 1.49 |
| 1 | 0 | `fedavg` | 0.05 | 0.065, 1.51 | 0.053, 1.83 |
| 1 | 2 | `fedavg` | 0.12 | 0.53, 1.81 | 0.2, 3.96 |
| 0.3 | 5 | `fedavg` | 0.018 | 0.02, 0.91 | 0.019, 1.93 |
| 1 | 0 | `fedavgm` | 0.13 | 500,000, 1.85 | 0.19, 4.11 |

The chosen rule reacts later. With a fraction of 1 and a staleness of 2, FedAvg is near its own limit, and the error is 1.1 after 30 rounds against 0.6 for exact versions and 0.77 for the
first regression. With a fixed limit of 1.2, that case stayed at a slope of 1 and an error of 0.5 to 0.7. Above that slope the estimate is inflated by the changes' own oscillation, so the rate is a constant.

A low rate also delays a drift. `benchmarks/version_patches.py`, with 50 updates a round; about 0.5 bit of each figure is this small model's exact tensors:

| Planned bits | Rule | Held-out loss at round 33 | Accuracy at round 100 | Actual bits |
| --- | --- | --- | --- | --- |
| Exact | | 0.708 | 92.9% | 32 |
| 0.25 | None | 0.830 | 92.8% | 0.75 |
| 0.25 | First regression | 0.715 | 92.9% | 2.33 |
| 0.25 | Chosen | 0.755 | 92.9% | 0.93 |

## On real processes

`lomara bench workload consortium --encoding quantized --fleet-scale 0.02 --size-scale 0.05 --time-scale 6` downloaded 0.0713 of float32 for an update with the first
regression, and 0.0558 with the second, before its limit followed the staleness. Each is one run, without first downloads, and all 203 versions were recomputed.
By task the second was 0.04 to 0.10: the highest are the models of 100 kB, whose exact tensors do not shrink.

## CPU time

For 50M float32 parameters with independent changes, in four consecutive rounds. An aggregation without rounding took 0.03 to 0.3 s.

| Planned bits | Actual | Aggregation on two threads, s | One patch, s | A chain of three, s |
| --- | --- | --- | --- | --- |
| 0.25 | 0.253 | 0.30 to 0.76 | 0.07 | 0.18 |
| 0.57 | 0.577 | 0.48 to 0.90 | 0.09 | 0.25 |
| 1.7 | 1.74 | 0.41 to 0.93 | 0.20 | 0.54 |
