# Delivering gateways' sums over a slow network

## Problem

The first full-size run (`scale.md`) lost 10 to 49% of each task's mid-run uploads. Its histories show a congestion collapse: the
loss began with `fracture` (100 MB) at 270 s, grew without a step at any fault, was worst at the site with most gateways, and
reached the 2 MB tasks at 700 s. Some central machines received 150 to 200 MB/s, which is their limit, and one 4 MB/s.

We had blamed the order of a gateway's queue. That spread the loss to the small tasks, but was not its origin.

## Method

A run at full size costs 250 core-hours, so we used two cheaper tools.

- **A simulation** with the production router, scheduler and flush rule, 170 gateways of 21 GB, and a centre of N links, each shared
  equally by its transfers. A sum crosses two random links. It has no credits and no CPU limit.
- **Rehearsals** on virtual machines, with real update sizes, a part of the fleet and four aggregators, for 700 s without a drain. Each was run once.

## Causes and changes

| Cause | Change | Its own gain |
| --- | --- | --- |
| A job's sums went to one worker for each 25 MB of its model, chosen by a hash. `fracture` had four, and some machines had several jobs. | Each sum draws one of a worker for each 3 MB, which is what a handshake costs. | The four aggregators of a rehearsal were within 15% of each other. |
| Gateways fetched a model from its two holders. At the start, one coordinator's machine sent 400 MB/s, and the cluster lost its quorum. | The same draw. Other nodes get the model through the relay tree. | Not measured alone. |
| A gateway reserved a sum's members before it waited for memory, so it sent sums that had become stale meanwhile. Updates that arrived during the wait needed another. | It chooses and reserves the members once it has the memory. | Not measured alone. |
| Sums waited for memory in arrival order. | The earliest deadline goes first, and small operations have an overdraft. | In a saturated rehearsal, 200 MB took up to 180 s and 2 to 10 MB at most 4.5 s. |
| A job left a gateway whenever that had a backlog of downloads, or an estimated load above 1. The estimate varied from 0.5 to 1.75 with 0.3 cores in use. Waiting for the centre also counted as load. Each move added sums, and so further waiting. | Only a full spool or a standing queue moves a job. A job prefers the gateways with most of its leases. | The two 200 MB tasks each used 38 of 42 gateways before, and 27 and 20 after. The preference alone: 694 to 646 MB/s, simulated. |
| All gateways sent within half of the interval between send times, and the six largest tasks' intervals coincide. | The spread grows with the number of gateways, up to the whole interval. | Simulated, with a constant spread: the busiest 10 s fell from 1,691 to 1,323 MB/s, and the 90th percentile of a large sum's delivery from 19 to 7 s. The spool grew by 6%. |
| An overdue round asked for every update at once, until its seal. | It stops asking once the sums in progress reach its minimum. | Not measured alone. |
| After a round's last send time each update went alone. A send time that moved with the delivery estimate could be used twice. | Late updates share sums at shrinking intervals, and a used send time is skipped. | Not measured alone. |
| The last sum of a base version left 1.5 recent delivery times before the seal, although no lease could end later than its deadline. All gateways then send at once, so recent times are too short. | It leaves at the leases' deadline, and the scheduler puts that earlier for a large model. | Simulated at 15% of the fleet: 26 updates lost with the earlier deadline alone, none with both. The earlier deadline costs 0.7% of the updates an hour. |
| A new model's copy waited for the copies of sums. | It has a limit of its own. | The slowest store fell from 27 to 5 s, together with the limit on spare copies (`faults.md`). |

| Rehearsal | Fleet; as if the full centre had | Sums in mid-run, scaled to the full fleet | Delivery of `pneumonia`'s sums: median, 90th percentile, longest |
| --- | --- | --- | --- |
| The first four changes | 25%; 16 aggregators | About 1,080 MB/s | 15, 68, 178 s |
| And the routing, the overdue rule and the copy's limit | 25%; 16 | About 760 MB/s | 19, 53, 93 s |
| And the spread | 15%; 27 | About 720 MB/s | 9, 22, 43 s |

Sixteen such machines were saturated for the 100 s before each large round's due time. We did not try 16 with the spread.

## Wrong guesses

- We took the second rehearsal's unacknowledged updates for losses, having assumed `max_staleness = 1`. It is 2, so they were still
  held. The rehearsals were too short to show any loss of a 200 MB update.
- Adding one 200 MB update sometimes took 5 s, which looked like a slow disk. The disks read 2 GB/s. These machines return free memory to their
  host, and a fresh 200 MB buffer costs 0.3 to 3.6 s. Buffers are now resized and kept (`update-cost.md`).

## Not built

| Option | Why not |
| --- | --- |
| One gateway of a site adds its siblings' sums | It would cut the simulated traffic of 170 gateways from 640 to about 460 MB/s. But the largest site would send 7 sums of 200 MB to one busy machine just before each due time. A hospital can instead use fewer, larger machines. |
| The leader admits each sum to a node | It knows every sum, but a gateway needs seconds to add one after the admission, and the queue would have to survive a failover. |
| The centre serves the earliest deadline across jobs | A limit that is low enough to order them lets two slow sites block a worker. |
| `hold_seconds = 300` | A fifth less traffic in simulation, but the spools overflowed to the centre. |

## At full size

At `310a925`, with 22 aggregators and 162 gateways, 18 sums had a member excluded, against 1,710 before, and no lease went to the centre in
any sample. `scale.md` has the run's figures. The useful share was met, and the traffic was not: **the feedback is weaker, but still there.**

| From 20 s samples of the gateways' logs | 360 to 560 s | 680 to 1,200 s |
| --- | --- | --- |
| Sums that were started, MB/s; the simulation has about 640 | 710 to 860 | 1,020 to 1,450 |
| Median delivery of 100 MB or more, s | 9 to 14 | 13 to 28 |

`pneumonia` used 147 of the 162 gateways at some time, and its median sum had 4 members. The likely loop is that slow receipts fill the spools, which
were 80% full at the simulated peak already, so that jobs spill onto further gateways. The sites' machines were also short of CPU, and a standing
queue moves a job too. We did not record which of the two moved each lease. The rehearsals ended at 700 s, before this began.

The next step would be the first option under "Not built", which makes a site's traffic independent of its routing.
