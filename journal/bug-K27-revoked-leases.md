# K27 The scheduler revokes leases in a fleet without faults (open)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** 11 of 588 leases of `hard-slow-hospitals` are revoked, as before.
- **Cause:** a 200 MB lease that starts late in its round has no slack, so the 2 MB task cannot suspend it.
- **Fix:** none. Two equal tasks on boxes without room no longer lose leases after the arrival, and that assertion is restored.
- **Test:** `tests/scheduling/test_lost_leases.py::test_slow_hospitals_without_dropouts_lose_no_lease`, a strict expected failure.

| Design | Revoked | Share of [5.6](bug-5.6-large-task-arrives.md), from 0.927 |
| --- | --- | --- |
| Every long buffered lease gets a deadline up to a round later. Slices aim at the earlier one, and only a starving job may suspend it past that. | 0 | 0.872 |
| Only leases that need over half of the uplink get the later deadline. | 4 | 0.904 |

The first also cost five generated workloads 4% of their versions. We kept neither, since the share matters more. Next: the first design, while still revoking the leases of a job far above its target.
