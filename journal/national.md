# The national workload at full size

## Problem

`national` had kept its promises only at 1/20 of its size, and the rate of eight cells had been measured with too little demand.
Shares of time are from a sampler on `SIGALRM`. Unless stated, figures are single runs on a shared machine at a load average of 30 to 70.

## The simulator

At full size it took 3.5 s of one core for each simulated second, so 70 minutes. The workload grants 10,000 leases a second, and a lease costs
about 300 µs that are spread over dozens of functions.

| Option | Verdict |
| --- | --- |
| Make a lease cheaper | No function had over 5%, so this could not give the factor. |
| A process for each cell, with every frame one tick late | Fully parallel, but the history would depend on the mode. |
| A process for each cell, with the frames of one process | Chosen. A cell handles its reports while the root plans, and the reverse. A test compares the two histories. |

The root's process used 820 s of CPU for the simulation, and the checker 390 s more for 38 million events, with a peak of 26 GB. The run took 34 minutes,
because its processes had the lowest priority and each tick waits for the slowest. Index building and the check of exactly-once delivery are
40% of the checker, and its linear programs run beside them.

## What was slow in a cell

We expected the review of evaluation panels, which had been 30% of an earlier profile. `national` has no panel, and it did not appear.

| Cost | Before | Change |
| --- | --- | --- |
| Reports of norms, every 0.5 s for each job without a median | 35% of the first 40 s, and 8% at 100 s | At most 20 of them a second from a cell, unless the rounds are short |
| Samples of a cell's boxes | 6.5% at 3,750 boxes a cell, and their decoding | Ten times rarer in a small cell, and every 15 s in a large one |
| Eligibility, for each job and each of 2,500 capacities that differ in their datasets | In every plan of the jobs, submission and task list | It is evaluated for each kind of capacity without its datasets |
| A submission's forecast and advice | 6 ms at 40,000 boxes; with cells, it expanded the samples to every box | It reads the weighted sample |
| Ending the sessions of a failed machine | One plan, once for 6.7 s | A plan ends sessions until they cover 1,000 boxes |
| Displacement during a burst of submissions | 27% of the leader, in steps during the appends | It gets only each batch's own step. Idle slots still get all steps |

The gains of these changes were not isolated. Each cell still solves its own linear program, which was 30% of the first tick.

1,000 submissions took 17.0 and 18.7 s into 12,000 boxes, and 18.3 s into 40,000, on four busy cores. They had taken 23 to 34 s on an idle machine.
Eleven later runs with 40,000 boxes, on four busy cores, had two modes: seven took 17.6 to 21.3 s, one 34.7 s, and three were not done when the leader was killed at 38 s.
Two of the slow four were without the solver's larger budget (below), so that is not the cause, which was not found.

**The first fill is still slow.** With 40,000 boxes and 140 submissions, three alternating runs of `d4a430c2` filled 95% of the slots in 9.1, 8.2 and 7.5 s, and this code in 14.3,
14.6 and 13.8 s. The submissions took 22.4, 17.3 and 18.7 s against 3.9, 4.0 and 3.3 s. So the old leader gave the fleet to the first tasks while the others waited, and this one
takes the submissions first. We had hoped that cheaper submissions would close the gap, and they did not. Letting idle slots precede writes was not tried,
because a later profile showed that it could gain only the 2.4 s of the submissions: the leader is saturated from the first second to the last, at 125 to 160 µs for each of 80,000 leases.
The first tasks would also take slots that are then suspended. No function has over 5% of that profile by itself, and garbage collection has 1%. The fill now takes 14.8 to 15.8 s on busy cores.

## The ceiling of eight cells

[Performance](../docs/performance.md#cells) has the figures. The earlier 13,216 leases a second were bound by demand, and we guessed that saturated
cells would reach eight times the 5,239 of one leader. They reach 3.5 times, for two reasons:

- In 60 s the one leader completes no lease, so it pays only for grants. The cells, at eight times the speed, also pay for releases, sums and seals.
- One such leader alone costs 290 µs a lease, and eight with their followers and mocks 370 to 390 µs, on 18 of 32 virtual cores.
  Whether shared cores or the reports between cells cause that was not separated.

A saturated leader's profile is flat: scheduling 40%, the state machine 29%, the leader's other decisions 13% and its links 10%. Deriving a job's terms
once for each batch and a direct path to a lease's record each save 1 to 3% of it. A follower costs about half as much as its leader.

## Enumerated faults

The seeded runs drew a step, a side and a fault at random, and each covered about ten of the combinations. The enumeration fails a leader
before and after the commit of each step. Its first run stalled in 10 of 21 groups, and both causes were gaps in the model of a worker: a real one closes
the boxes of a site that has moved, and those whose heartbeats stop. The seeded runs had hidden that by restarting boxes at random.

Once other changes had shifted its timing, it found a fault of the product. A site moved away and back while a worker of its cell was paused, so that worker missed both the
order to disconnect the boxes and the directory without the site. The leader listed those boxes as offline for good. The order is now repeated on each new link until the box has left.

The recount of a sealed round first excluded every outlier, and failed on migrated states, whose migration counts some of their boxes.

## On real processes

`lomara bench workload national --cells 8 --fleet-scale 0.005 --size-scale 0.001 --time-scale 3` runs 51 server processes, which lost their quorum on three cores while idle.
The 1,000 sites took 0.1 s each to assign, so 16 requests now run at once.

On a machine at a load average of up to 95 it ran to the end, recomputed 1,603 versions, and kept every promise but the share: 34 of 200 tasks missed it, the worst with 0.825.
A task there has about two slots in each cell, and 29% of the leases were suspended. That run was not repeated; the next section has the causes that simulations show.

Its drain took 630 s of workload time, in which idle boxes kept suspended leases. Pausing 200 tasks takes seconds, and meanwhile a draining simulated box applied
a grant's suspensions but ignored the grant, whose slot the leader then counted as used until its deadline. Such a box now releases the grant.

## Staggered submissions

The simulator submits all tasks in one instant, and a real driver takes 6 to 12 s. These simulations last 620 s after the last submission.

| Boxes | Cells | Submissions take | Misses of 200 | Worst share | Suspended leases |
| --- | --- | --- | --- | --- | --- |
| 1,500 | 1 | 0 s | 0 | 0.96 | 2% |
| 1,500 | 8 | 0 s, in a run of 1,200 s | 5 | 0.78 | 27% |
| 1,500 | 1 | 60 s | 2 | 0.88 | 18% |
| 1,500 | 8 | 60 s | 7 | 0.85 | 32% |
| 6,000 | 2 | 12 s | **24** | **0.52** | 13% |
| 6,000, with the larger budget below | 2, and 1 | 12 s | 0 | 0.94 | 13% |

I expected the cells' small entitlements to be the whole cause. They explain the suspensions and [the misses of a rare dataset](bugs/bug-K45-scarce-boxes-in-cells.md). The large miss was on one cell too.
A solution for 200 tasks is estimated at 5 to 8 s of CPU time, and the solver may use 0.5% of the time. So a solution for the first few tasks postponed the next by many minutes, during which the estimate served.

| Change | Its own gain |
| --- | --- |
| Once the jobs have been stable for 1.5 s, their first solution has a budget of 5% | The table's last row |
| The estimate divides each dataset's slots among its tasks | The solution over the estimate was 0.17 to 3.06, and is 1.00 for every task. Scaling an exhausted dataset's estimates down instead gave 0.57 to 2.16 |

The second matters on real processes, where the solver shares a saturated leader with the first fill. A real run of 900 s before both, with 6,000 boxes, two cells and all three faults, kept every promise
with a worst share of 0.931. Its first solutions had probably been interrupted before they used the budget.

## Publish lag

**Handshakes between workers.** That run's kill met 138 due rounds, and their lag was 20 s. Aggregations, stores and repairs each opened a connection, the handshakes queued for longer than their timeout, and
live nodes failed each other's stores. A worker now has at most 8 attempts with each peer, and the other requests take the first free connection.
`lomara bench workload --cells 2 --fleet-scale 0.02 --size-scale 0.001 --workers 1` on 8 cores, with every `round_seconds` of 300 set to 120 and the kill at 120 s:

| | Longest lag, s | Failed stores and aggregations |
| --- | --- | --- |
| Without the limit, on an overloaded machine, with a sampler on one worker | 16.8 | Over 60 |
| Without it, at a load average of 32 and 41 | 9.1 and 10.0 | 0 |
| With it, at 60 and 45 | 7.5 and 10.2 | 0 |

I first took the fall from 16.8 s for its gain. The later runs show none at a moderate load, and the overloaded case was not repeated with the limit. It stays, because a unit test shows the queue that it prevents.
Skipping the repair of a just sealed round's sums showed no gain of its own, and leaves them with one copy for longer, so it was removed. That run had 9.5 s.

**The root's frames.** On separate machines, rounds waited 17 to 26 s without any fault. A saturated leader takes one frame of each link in turn. A worker's frames grow as it waits, but the root
sends one for each of its batches, so an idle root's seals stood in a growing queue. A cell's link now waits only after 20 ms of its frames' CPU time.
With 25,500 mock boxes in one cell, at a time scale of 2, the longest lag fell from 11.0, 4.2 and 6.3 s to 3.9, 2.3 and 2.5 s, in three simultaneous pairs.

The same pairs had rarer clock steps and snapshots, and shared placement factors. Those had been 12%, 11% and 4% of a process on the separate machines, but the leaders' time for a lease did not
change measurably here: 670, 695 and 665 µs against 759, 663 and 654.

## The cost outside the leaders

At a size scale of 0.001, on a busy machine:

| Process | CPU | Memory |
| --- | --- | --- |
| A fleet shard | 5.3 ms a lease, of which the encoding of the tiny model is 40% | 215 MB, and 0.2 MB a box |
| A worker with 1,500 boxes | 5.5 ms a lease | 205 MB |
| A gateway with 300 boxes | 0.065 cores, 0.04 of them without uploads | 140 MB, and 105 MB for its parent |

- **Gateways' sums.** Their spread counted only bytes, so all gateways sent a job's small sums within 0.1 s, and again after its publication. The centre's CPU rose fivefold for 10 s. Each other gateway and job now adds 1 ms. Only a unit test shows the gain.
- **The driver.** Its listings of 200 tasks took up to a fifth of the root leader's time. In the drain, 200 concurrent polls timed out for 120 s, which ended the run. It now has 16 requests at once.
- **The checker's time.** Each submission begins a phase with its own linear program, and the first phases gave every task its own columns for good. A history of 9,000 boxes was not done after 9 minutes.
  Whole groups for each few segments, on all cores, still took over 14 minutes of CPU time, partly in phases of 27 µs. With one solution for each 10 ms it takes 3.5 minutes, and 69 s on 8 cores.
- **The checker's memory.** It merges ordered files while it reads, shares repeated names and packs the sketches. With a million leases, its index fell from 1.8 to 0.9 GB, and its peak from 3.9 to 3.1 GB.
