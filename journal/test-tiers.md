# Two tiers of tests

At `9d0441e`, `make test` took 90 minutes on 2 cores. With 30 workers on 32 cores, its 4,622 tests added up to 5,526 s:

| Tests under | Count | Seconds |
| --- | --- | --- |
| 0.2 s | 3,017 | 85 |
| 1 s | 3,721 | 441 |
| 2 s | 4,063 | 926 |
| 5 s | 4,327 | 1,743 |

**Decision.** A test function has the marker `slow` if its cases take over 2 s each or 6 s together. Some short tests on real
clusters and 8 seeds of the deterministic simulation stay in the fast tier regardless, so that it covers the whole path of an
update. The fast tier uses two workers on 2 cores; the slow one keeps 2 cores for each worker. With 3, CI took 19 minutes.

**Rejected.** Tiers by directory: nearly every directory has both kinds. A file of recorded durations: it goes stale, and a
reader of a test cannot see its tier.

**A wrong guess.** The first marking assumed that a module's first test is slow only because it pays for a shared cluster. That
left the independent check (170 s and 91 s) in the fast tier, and a real-time test of the share, which failed beside another
worker. That run took 565 s.
