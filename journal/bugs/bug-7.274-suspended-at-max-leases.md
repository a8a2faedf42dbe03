# 7.274 A task at max_leases loses its share to suspensions (open)

- **Found by:** the follow-up tester of the scheduler, a model, in one real run on overloaded cores, with dropouts and two failovers.
- **Symptom:** a buffered task with `max_leases = 12` got 0.898 beside three synchronous tasks that need every box. Six simulated seeds give it 0.87 to 0.91, and 0.88 to 0.91 at `65ccee4`, where the synchronous tasks got 0.84 to 0.93.
- **Cause:** up to a fifth of its leases are suspended for the synchronous jobs. They count toward `max_leases`, so it never makes up that time.
- **Test:** `max-leases-beside-synchronous` in `tests/scheduling/test_known_misses.py`, a strict expected failure.

Two of the six seeds pass. Both designs move the shortfall to the synchronous tasks, and cost one of those seeds its share.

| Design | Result |
| --- | --- |
| No last start suspends such a job while it lags | One passes. The mean rose from 0.888 to 0.896. |
| Its lag counts twice | Three pass, and the mean is 0.905. Not tried on the generated workloads. |

## Narrowed

The scheduling developer, a model, [traced](../share-traces.md) two causes. A lease that had started by another's grace period was suspended again at the next decision, for up to 400 s.
And such a job's leases were suspended however far it lagged. Both are fixed, and `limited` now gets at least 0.902 on eight seeds, of which three missed.
`test_task_at_max_leases_keeps_its_share_beside_synchronous_tasks` failed first.

**Open:** on three of those seeds a synchronous task misses, with 0.866 to 0.899. On seed 4 it had 0.895 before, and gets 0.81 alone, by [K2](bug-K2-synchronous-share.md).
