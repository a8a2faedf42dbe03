# Tasks that arrive one after another

## Problem

Simulations submit every task at the same instant. Real submissions take 1 to 100 s, and a real run had 38,000
suspensions where its simulation had under 3,000. Hundreds of leases expired after they resumed with no slack.

We staggered the submissions in the simulator, and it agreed. The first tasks took every box. Their leases
were then suspended for the later tasks again and again, and ended at their deadlines. A 200 MB task that came
first held 1,000 s of its final entitlement, with deadlines of 900 s.

## What each change gained

The consortium for 1,200 s with gateways and four faults, at `--fleet-scale 0.15`, one run each. The cells are
the worst useful share when the submissions take 15 or 60 s, with small or large updates first.

| | Small first, 15 s | Small first, 60 s | Large first, 15 s |
| --- | --- | --- | --- |
| Before | 0.895 | 0.927 | 0.708 |
| Only: a new job is paced over its round | 0.947 | 0.937 | 0.760 |
| Only: a suspension leaves a tenth of the time limit | 0.891 | 0.926 | 0.882 |
| Both, where a job with a lag over 16 s ignores the reserve | 0.949 | 0.940 | 0.735 |
| Also revoking a new job's young excess leases | 0.950 | 0.933 | 0.945 |

Pacing costs no updates, since a box serves a task once per round anyway. In the first column the reserve took the resumed leases
that end in the last 7% of their time from 222 to 11. Without its exception, `hard-slow-hospitals` fell from 0.93 to 0.66.
Revoking the excess of any job, not only of a new one, cost `hard-synchronous-saturated` 660 leases instead of 159.

These did not help: a higher value for a lease that was suspended before, and a later fading of the allowance for lost time.

## 140 tasks behind a saturated leader

Lag is in seconds of the present entitlement. The first of 140 tasks is owed many times its final entitlement for a few seconds,
which a saturated leader cannot grant. Its lag recorded those few seconds, and the debt was forgotten.

We simulated `headroom` for 700 s with faults at `--fleet-scale 0.05`, with at most 280 decisions a second, which is 5,600 at full size.

| Worst share, if the submissions take | 20 s | 5 s | 0 s |
| --- | --- | --- | --- |
| Before | 0.898 | 0.937 | 0.944 |
| Every lag is rescaled when the entitlement changes | 0.928 | 0.928 | 0.927 |
| A new job's lag is at least its whole shortfall, less 5 s (kept) | 0.941 | 0.940 | 0.944 |

A profile of a real leader also showed that it swept full boxes for displacements while others were idle, and listed all jobs
again for each idle box. It now fills idle boxes first and in batches, and the sweep skips jobs that can displace nothing.

## A paused job's leases

The guard of past windows fills an incomplete window with the present entitlement, which is 0 for a paused job. Its first 10 s were
then judged as a whole window. If its first grants were 0.25 s late, the share was 0.959, so a new task could revoke none of its
leases. A paused job now has only the windows that were complete.

That fix alone still failed on a real cluster. The sweep compared each lagging job with the least priority of the jobs that hold leases, but
its list omitted paused jobs. A new task was then compared with itself, and swept only at instants when it held no lease.

## Short leases at max_leases

`benchmarks/soak.toml` misses the share, and the policy is not the cause. Three tasks are owed all of their `max_leases`, and
their leases take about 1 s or less. Each is followed by the time from its release to the next grant, which no other lease may fill. In the simulator, whose
tick is 0.25 s, the worst task gets 0.81, and 0.77 with the fleet to itself.
