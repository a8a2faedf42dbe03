# The speed of `lomara simulate`

## Problem

`lomara simulate consortium` must take under 60 s. At `9ae4dd6` it took 88 to 113 s on the shared
machine, with a Python 3.11 built without profile-guided optimization. About 30% was in `scheduling`.
This entry is about the rest, which the real leader and `lomara verify` also run.

A lease costs about 3,400 bytecodes: 1,400 in `scheduling`, 1,050 in `core`, 550 in `leadership` and
380 in the simulator. No function outside `scheduling` has more than 6% of them. The hottest lines are
each the first use of an object, which points to cache misses.

## Measuring

Runs in sequence differ by more than most changes gain. Three alternating pairs gave 90.4, 89.6 and
88.2 CPU-seconds at `9ae4dd6`, and 90.1, 80.8 and 85.7 at `d03ed95`, at load averages of 26 to 38.
Versions that run at the same time on one core agree within about 2%, but each is slower than alone:

| Commit | Imports | Simulation | Report |
| --- | --- | --- | --- |
| `9ae4dd6` | 1.5 s | 90.5 s | 21.5 s |
| `00ed123` | 1.1 s | 82.4 s | 22.2 s |
| `d03ed95` | 0.9 s | 82.8 s | 14.9 s |

The three histories are identical. `d03ed95` also has the distributed merge and the outlier rules.

## Changes

The gains are from sampling profiles before and after, unless stated.

| Change | Gain |
| --- | --- |
| The repair scan runs every 5 s instead of 0.5 s while no copy is lost and no node changes | 2.6 s; 8% of a small generated workload |
| Lease terms are reused between batches | 1 s |
| A seal's search for stale leases stops at the first fresh one | 0.7 s |
| `type(x) is C` for `isinstance`, and no positional class pattern, on each report and event | 110 and 250 ns each, by `timeit` |
| `Lease` takes six positional arguments, which avoids a dictionary of keywords | 1 µs a lease, by `timeit` |
| Capacity and contributions are checked on arrays, and the lease gap on slices | 7 s in the table above |
| `gc.freeze()` before the exit | 0.4 s at half the fleet, timed |

## Tried and dropped

Each ran on the first 800 or 1,200 s of the workload.

| Experiment | Result |
| --- | --- |
| Discarding the history as it is written, for a smaller heap | No gain: 33.2 and 34.5 s against 32.2 and 32.5. |
| `PYTHONMALLOC=malloc` with glibc's huge pages, on the whole workload | 6% slower. |
| `MADV_COLLAPSE` on Python's own arenas | 14% faster: 21.4 and 22.0 s against 25.2 and 25.4. It needs `ctypes` and repeated parsing of `/proc/self/maps`. A host with transparent huge pages set to `always` should get the same. |
| No guard around the scheduler's callbacks | 1 to 2%. |
| No accumulation hints, which the virtual worker ignores | 2 to 3%. |
| No expiry queue | Under 1%. |

The garbage collector was already off. Reaching 60 s needs a scheduler that costs much less, or a
state machine that is inlined beyond readability.

## Huge pages

The simulator now uses the coordinator's huge pages. On an idle Zen 3, alternately, `f4177bf` took 67.0 s (58.5-67.4)
and `7131ab8` 62.6 s (60.1-65.6), which is within the noise. The scheduler's steady state made 22,884 and 22,754 decisions a
second. With both variants at once on the busy machine, it had gained 9 to 20%.
