# 14.3: A task loses its share to another

- **Found by** the review of release 0.5.0, by models.
- **Symptom and cause.** Those of K1, K4, K45, 7.133, 7.274 and 7.390. On slow links with throttled sites, a 200 MB task also got 0.865 in its first window (simulated).
- **Fix.** In part: see [the traces](../share-traces.md). The slow links stay open. A suspended lease that expires counts for nothing, and a link that slows down later makes it expire.
- **Tests.** Those bugs' strict xfails, in [the index](../open-bugs.md). That of slow links is `large-task-on-slow-links` in `scheduling/test_known_misses.py`, a workload built after the description.
