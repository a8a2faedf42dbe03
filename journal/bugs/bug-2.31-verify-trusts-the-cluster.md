# 2.31 `lomara verify` accepted histories that break a promise

Fixed. Found by the design review and shown by the replay tester, both models.

**How it showed.** 15 planted histories were reported as `kept`.

**Cause.** The checker trusted values that the cluster reports: weights and their divisor, due times, and a grant's slices.
It also filtered a partitioned node's actions by arrival, and renewed the allowance of one lease in every window.

**Fix.** It derives what it can:

- Each weight and the divisor, from the boxes' sample counts and base versions. The history now lists outliers.
- A lower bound on a round's close, from its leases' starts and its predecessor's commit.
- Staleness, a lease's least compute, a box's load after it declares less, and a round that is long overdue.
- A partitioned node's grants and versions by commit time, and its reads. A benchmark's commit time is a lower bound that
  can be early by a whole quorum loss, so the history also has an upper bound.
- The share in windows of 1,200 s, 2,400 s and so on, each with one allowance. One window over the whole pending period
  was rejected: unless its length is a multiple of 600 s, it can miss although every 600 s window is kept.

**Outliers** are checked since [7.197](bug-7.197-verifier-believes-published-outliers.md) and [7.249](bug-7.249-outlier-excuses-other-sums.md).

**Tests.** `tests/verification/test_derived_values.py`, whose 16 violations all pass unreported without the fix. The tester's
script now reports all 15.

**Cost.** The share check is stricter for tasks that are owed fewer than 10 leases in a window. A history that an
earlier release recorded lists no outliers, so one that had any is now reported as broken.
