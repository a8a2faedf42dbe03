# A differential test for pairs of features

## Problem

Most arithmetic bugs needed two features at once, such as a split and a lossy encoding, and each got a test only afterwards.

## Design

`tests/differential` runs real nodes, gateways and agents. The boxes' work is a seeded function of the task, box and base, so
the reference derives every delta, residual and weight itself, and takes only the boxes and their staleness from a manifest.

- A covering array replaces the full product of over 1,000 cases with 17, of 10 to 20 s each on three cores.
- Each version is recomputed from the published earlier ones. A free-running reference would need a tolerance that grows, and one
  bit of a base can move an int8 value by a whole step.
- A feature must show in the record. For a task key, another value of it must fail to explain the run.

## What failed

- Slow boxes alone did not produce stale updates in 2 of 5 cases: their leases were revoked first. Only the check that a feature
  occurred showed it. The test now holds the fast site until the stale updates have receipts.
- Seven errors were planted in a copy of the source: no bases for statistics, a negated residual, a residual for statistics, a
  wrong decay in `fedadam`, the trunk's weights in a head's statistics, the same in its metrics, and no clamp of variances. The
  short case missed the last, until the workload had channels that are constant on every box.
- A split at a random instant met 7.361, then a known delay with `min_sum_size`. The split now waits until every box trains.
