# 14.4: A task's own settings cost its share

- **Found by** the review of release 0.5.0, by models.
- **Symptom and cause.** Those of K2, K3, K15, 7.89, 7.262 and 7.291.
- **Fix.** Open in part. [K15](bug-K15-short-leases-at-max-leases.md) and [K2 at `max_leases`](../whole-rounds.md) are narrowed.
- **Tests.** Those bugs' strict xfails, in [the index](../open-bugs.md).
