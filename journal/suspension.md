# Suspending leases

## The problem

A lease could not be interrupted without losing its work, so the scheduler had to predict every
conflict. A model with suspension matched the predicting scheduler with a tenth of its constants.
This entry covers the mechanism. The policy has its own.

## One command, and no confirmation

| Design | Outcome |
| --- | --- |
| `Suspend` and `Resume` for each lease, with capacity reused once the box confirms, as for a release | The first plan, never built. A box with one slot and room for one lease cannot swap two leases: in between, two are suspended or two run. Dividing the uplink anew before a grant, which happens for most grants, would cost a commit and a round trip, and the scheduler would have to remember its intention across them. |
| `ChangeSlices` for a whole box, with capacity reused at once | Built. |

The second is safe because of what travels, not because of what is confirmed. The box gets the present
slice of every lease that ever changed. That map is idempotent, and it is part of every grant, so no
grant can arrive without the suspension that made room for it. A new leader repeats it for the boxes
that changed since the worker's last frame, and a box gets it after each Welcome. There are no
revision numbers: each link and each box connection is ordered, and only the present state is repeated.
The deterministic simulation changes slices at random under its seeded faults, and its boxes check
their capacity and their room after every message.

A lease that is suspended before its grant arrives has done no work, so the box releases it. That
avoids a lease that starts suspended.

The cost is that the leader learns nothing of a lease's progress. The scheduler estimates it.

## On the box

- **When to give up.** The agent used to abandon a lease whose slice could not meet the deadline. A
  slice can now grow, so it does so only when the whole uplink could not.
- **Rates within a chunk.** The pacer slept for a whole chunk, up to 20 workload seconds on a simulated
  box. It now owes bytes, and wakes when its rate changes. That is also what gives borrowed uplink back.
- **A stopped trainer cannot see its agent die.** It watches a socket from a thread, which SIGSTOP stops
  too. `PR_SET_PDEATHSIG` reaches only the direct child, which may be a wrapper script. The trainer
  therefore inherits a second socket whose `O_ASYNC` signal is SIGCONT for its process group.
- **CPUs.** A suspended lease that kept its CPUs made the next lease pick among equally loaded ones, and
  share one with a running lease while another idled. It now returns them, and is pinned again.
- **Partial uploads** were dropped after 120 idle seconds, which a long suspension exceeds. They now stay
  until the deadline, or until the spool needs their space.
- **The default room** is `slot_count`, the model's. It at most doubles the trainers in memory, and the
  agent already kept twice that many idle trainer processes.

A PyTorch trainer with momentum, dropout, BatchNorm and a DataLoader worker uploads the same bytes with
three suspensions as with none (`tests/agent/test_suspension.py`).

## Borrowing

Borrowing is local to the box: the uploads in progress divide the declared uplink in proportion to their
slices. A task that declares its slice never borrows, because its entitlement assumes that slice, and
shorter leases would lower its share. The first run with borrowing exceeded `updates_per_hour_bound`
(1,685 against 1,565), whose program charged a slice for the whole lease. On a borrowing box it now
charges the upload alone, and the consortium's bound rises from 52,276 to 64,767.

## Cancelling

Old logs must replay as they did, so `ChangeTask` is unchanged, and the leader logs `StopCancelledLeases`
after it. A lease whose upload is complete is left to be acknowledged. The checker counts a cancelled
task's revoked leases as device time, which was the reason to let them finish. They are not useful time,
so a cancelled task's last window has a lower useful share.

At the end of a run the simulated boxes used to ignore grants. With suspension, such a grant would
suspend a lease of the last window for good, so both simulators now pause the tasks instead.

## The oracle's speed

`benchmarks/many_arrivals.py` has 140 distinct tasks that arrive at 127 different times on 12,000 boxes.
Each time needs a linear program of 18,000 rows and 24,000 columns. CPU seconds on a busy machine:

| Step | Seconds |
| --- | --- |
| Listing the packings in Python | over 20, once |
| With arrays, and one kind for slices that fit beside the same sets | 1.6, once |
| One program from scratch, simplex | 0.7 with 60 tasks, 7.4 with 138 |
| Interior point, without a crossover | 1.1 to 1.4 |
| Simplex from the last basis | 0.2 to 1.4 |
| The same, adding the 17,000 rows "one lease of a task on a box" only when violated | 3 to 12 |
| The same, with the number of boxes that hold a slice as an equation | 0.11 to 0.22 |

Warm starts alone gained little, because each pivot costs as much as the rows. The first lazy version
was a wrong guess made worse: the count of holders had only an upper limit, so the solver left it at 0
and every lease seemed to violate its row. With the equation, about 120 rows are ever added, and all
entitlements take 15 s. They equal the earlier oracle's within 0.01% on 30 generated, 30 extreme and the
16 hard workloads, in 5.6 s instead of 25.9.

The throughput bound took 46 s on that workload. Summing its limits per box class, and skipping the
crossover, left 26 s and raised it by 0.03%. Fewer tangents, a looser tolerance, coarser classes and no
presolve each gained under a tenth. Starting with every 29th of its 148,000 columns and adding those with
a negative reduced cost leaves 9 s with the primal simplex, and over 20 s with the interior point method.

At `feedfa5`, three such workloads (seeds 1 and 2, and seed 3 with `--spread 0`), run side by side on
32 idle cores, were all simulated and judged within 230 s, with no miss. In a sampled profile the
scheduler took 88 s, the checker 40, the state machine 23, the leader 19 and the virtual fleet 13.
Their worst useful share is only about 0.65 to 0.7, whose cause was not examined.

## A real cluster against the simulation

The consortium at `575a6e9` with `--fleet-scale 0.1 --size-scale 0.002`, and `--time-scale 8` for the
real cluster. One run each, on 32 cores beside other runs:

| | updates an hour | worst share | worst useful share | participation | suspensions |
| --- | --- | --- | --- | --- | --- |
| Simulated | 4,933 | 0.962 | 0.947 | 0.583 | 326 |
| Real | 4,907 | 0.950 | 0.924 | 0.535 | 931 |
| Simulated, borrowing | 5,747 | 0.965 | 0.945 | 0.594 | 153 |
| Real, borrowing | 5,745 | 0.952 | 0.945 | 0.548 | 1,138 |

The rates and shares agree within 2.5%. Participation, the least of 14 ratios, is 8% lower; a run with
480 boxes had it 4% higher. In that run, 92% of the real suspensions fell in the first 300 s: real
submissions are a second or two apart, which the time scale multiplies, so the first tasks fill the
fleet and then give most of it up. The simulator submits them in one tick.
