# K27 The scheduler revoked leases in a steady fleet without faults

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** 11 of 588 leases of `hard-slow-hospitals` were revoked.
- **Cause:** a 200 MB lease that starts late in its round has no slack, so the 2 MB task could not suspend it.
- **Fix:** a long buffered lease gets a grace period of up to a round, or [less](bug-K1-generated-workloads.md) if its job needs most of its boxes. Its slices aim at the earlier time, and only a starving job may suspend it past that. Three seeds of that workload now lose no lease.
- **Test:** `tests/scheduling/test_lost_leases.py::test_slow_hospitals_without_dropouts_lose_no_lease`, which failed first.
- **Cost:** a slow or hung box can delay such a task's version by up to a round. See also [K1](bug-K1-generated-workloads.md).

A job that is owed over 300 leases in a window gets no grace period, since some lease would delay each of its rounds. Its leases, those of synchronous jobs and those on
boxes without room are still revoked when another task's share requires it.

An earlier attempt cost [5.6](bug-5.6-large-task-arrives.md) its share, 0.872, and some workloads 4% of their versions. With placement by price, 5.6 keeps it.
A round is now delayed for a grace period only once the lease is planned to need it or the seal is near: an earlier delay gave new leases later deadlines, which delayed later rounds.
