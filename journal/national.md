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

**The first fill is still slow.** With 40,000 boxes and 140 submissions, three alternating runs of `d4a430c2` filled 95% of the slots in 9.1, 8.2 and 7.5 s, and this code in 14.3,
14.6 and 13.8 s. The submissions took 22.4, 17.3 and 18.7 s against 3.9, 4.0 and 3.3 s. So the old leader gave the fleet to the first tasks while the others waited, and this one
takes the submissions first. We had hoped that cheaper submissions would close the gap, and they did not. Letting idle slots precede writes was not tried.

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
The cause was not examined. A task there has about two slots in each cell, and 29% of the leases were suspended.

Its drain took 630 s of workload time, in which idle boxes kept suspended leases. Pausing 200 tasks takes seconds, and meanwhile a draining simulated box applied
a grant's suspensions but ignored the grant, whose slot the leader then counted as used until its deadline. Such a box now releases the grant.
