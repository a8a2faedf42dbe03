# Headroom on separate machines

## Problem

The target is 120,000 boxes and 140 tasks at 2,500 updates a second, with every promise kept through node faults, and work again
within 60 s after 40% of the boxes reconnect. It had never run with gateways, or with the scheduler by lag. Bytes and connections
scale out, so the question is what one leader process can decide.

All figures are single runs on AMD EPYC virtual machines, whose network is tunnelled through their own cores. Two runs of the same
code on one such machine differed by up to 1.5x, so a change's gain is given as its part of a profile where that is all we know.

## Result

**The target was missed.** The last attempt kept every promise but the share, which was 0.822. One cause was found afterwards, and the run
was not repeated.

It ran `c1ad422` on Python 3.13 with OpenSSL 3.6: `headroom` cut to 660 s, `--size-scale 0.0005 --time-scale 1.1`, five central machines
of 5 cores, and 62 site machines of 2. The leader was partitioned at 180 s, 40% of the boxes reconnected at 277 s, and the leader, an
aggregator and a gateway were killed at 383, 462 and 535 s. Rates and delays below are in real seconds, except the lag.

| | |
| --- | --- |
| Exactly once, gapless versions, capacity, minimum, cut-off minority | Kept, over 1,553,677 leases and 622 recomputed versions |
| `worst_share` | **0.822**. 59 of 140 tasks were under 0.90, and the median was 0.919. |
| Uploads a second | **1,990** over the run, and 2,530 from 450 s on, through the last two kills |
| Filling 240,000 slots | 27 s |
| Reconnected boxes with a new lease | Half after 18 s, 99% after 50 s, 99.9% after 247 s. But 95% of all slots were in use only after **126 s**. |
| Publish lag | p50 2.7, max 50 workload s |
| The centre's CPU | 4.3 cores, or 2.3 ms an update |

## Attempts

Each had TLS, default policies, dropouts, a centre of five machines, 30 ms between sites and centre, and one gateway on every site machine,
beside that machine's boxes.

| Attempt | Result | Cause |
| --- | --- | --- |
| 1 (`97f0fb9`): 80 site machines of 1 core, time scale 1.25; stopped at 400 s | 79% of the slots were in use after 69 s. A status request took 15 s. | The leader was saturated throughout, and served one link's whole backlog at a time. Leases left their box's gateway, so handshakes took 30% of the gateways and 45% of the fleet. |
| 2 (`a478e88`): 96 of 1 core, time scale 1.1 | Full after 50 s. 1,950 uploads a second. **Share 0.815**, and 46 tasks under 0.90. Half of the reconnected boxes worked after 26 s, but 99% only after 137 s. **9 of 1.5 million leases** were in a version although their box had recorded them as vanished. | Below. |
| 3 (`c1ad422`) | Above. | A scan in every batch, below. |

Attempt 2 had three faults of the product.

- **Bursts of sums starved the grants.** Gateways send their sums just before a round is due, and many rounds are due together: 8,000
  receipts a second for 15 s. Reports then took 80 ms of each batch, and grants 20. The leader freed slots that it had no time to
  fill, and the fleet fell to 73% full with no fault in progress. Our own first fix had made this worse: waiting links now ran during
  the append, in the time that grants used to get.
- **A queue at a gateway fed itself.** It sent small updates to the site's other gateways, each at the cost of a handshake, and
  reconnections waited behind those. A small update now stays with its box's gateway while that has spool.
- **A box forgot that it had sent a whole update.** The reply timed out, the upload began again at another gateway, and the box vanished
  before that ended. The first gateway committed the update, once and correctly, but the box had not kept it as unanswered.

In attempt 3 the fleet was 99% full from 430 s on, but only 75% from 310 to 370 s, while the leader counted it as nearly full. Its
reports were about 30 s behind. The grants' commit times show batches of 500 ms there, against the 220 ms that its budgets allow.

A rule that was added between the attempts asks, in every batch, whether gateways are already sending enough updates for an overdue round. It
visits every lease of that job, outside any budget. On a simulated state with 50 such rounds it takes 102 ms a batch, on a machine about twice as fast.
That is a loop: a backlog of reports makes rounds overdue, and their scans leave less time for the reports. Sampling the leases of a large fleet takes 16 ms.
The leader was not profiled in this attempt, so this is an inference, and whether the share is kept without the scan is not known. The benchmark had shown
the scan at 1.7%, because its rounds are rarely short of updates.

The rule that gives grants half of a batch has a cost that attempt 3 also shows: an overloaded leader now falls behind with its reports, so
receipts and versions wait. The worst lag was 15 s in attempt 2. The scan hides how much of the rise is due to that rule.

## Each change to the leader

`benchmarks/leader_cost.py --gateways` has the same fleet behind 80 mock gateways on production links. Without gateways it had left
out tickets, filters and reservations, about 12% of a lease's cost.

| Change | Its own gain |
| --- | --- |
| Links and requests take turns, one frame each | A request waits for one frame of each link, not for one batch of each. Attempt 2's status requests returned throughout. |
| Planning steps within a batch only lease, and the clock of a paced cluster steps every 25 ms | About 5% and 2% of the profile before. Not measured apart. |
| Tickets copy a keyed HMAC | 2.06 to 0.75 µs a signature, and two signatures instead of three: 12% of a fill to 7%. |
| Submissions share a snapshot of the fleet | It was 10% of the leader while the tasks arrived. With the scheduler's pacing of new tasks, the 140 submissions took 8 to 11 s instead of 13 to 18. |
| Frames of over 66 links are up to 200 ms apart | Sending and receiving frames fell from 24% of the profile to 20%, at 2,400 leases a second. Two pairs of whole runs: 188 against 205 µs a lease, and 203 against 204. |
| Grants get as much of a batch as its reports took | At time scale 1.5, which is past the limit, 77% of the slots were in use 50 s after the reconnection instead of 61%, at 2,950 leases a second instead of 2,070. Only the earlier run had the sampler on. |

What did not help, or misled:

- **Another build of Python 3.11.** Ours lacks profile-guided optimization, so we expected 30% from Debian's or conda-forge's. A simulation
  took 7.4, 8.0 and 8.2 s on the three. The cost is cache misses, not dispatch: a function of five float operations is 3% of the profile.
- **py-spy.** Without pausing, it lost the roots of 38% of the stacks. With pausing, it counted idle threads as busy. A sampler on `SIGALRM`
  that weights each stack by `thread_time` was usable.
- **The benchmark's own mocks** stalled for 35 s after the disconnection, which looked like a collapse of the leader. Each `set.pop` scanned
  a table that had once held 48,000 boxes.

## The leader's limit

`leader_cost.py --gateways`, two runs at a time on one machine of 8 cores:

| Limit | Options | Python 3.11 | Python 3.13 |
| --- | --- | --- | --- |
| Leases a second, sustained | `--time-scale 1.5`, after the reconnection | 2,500 to 2,950 | 3,150 to 3,700 |
| Grants a second into an empty fleet | Any | 6,000 to 13,000 | 8,000 |
| Boxes | `--fleet-scale 2 --time-scale 0.55` | 240,000 kept their sessions through the reconnection and a failover, at 58% of a core for 1,850 leases a second | Not run |

A lease costs the leader 270 to 340 µs from grant to receipt, and an idle box nearly nothing. So the limit is in leases: **about 3,000 a
second**, which is 140,000 boxes of this workload at its own pace. Attempt 3 sustained 2,620. The target thus leaves the leader little to spare.
Past the limit no session was lost, but the fleet is partly idle, and the share is broken.

With longer leases the limit in boxes is the fill. An idle fleet costs each task's first window its mean idle time, and 0.90 leaves about 40 s
of that. 240,000 boxes were idle for 32 s, so about **300,000 boxes** is the most, by extrapolation. The heap is 1 GB for 120,000.

The profile is flat. At saturation:

| Part | Of the leader | On a follower too |
| --- | --- | --- |
| The state machine, with the scheduler's and the credits' indexes | 43% | Yes |
| The scheduler's decisions and solver | 21% | The solver |
| Frames: TLS, decoding, the gateways' filter | 15% | |
| Orders and tickets | 10% | |
| The rest: the API, the log, the event loop | 11% | |

## How the design would pass it

None of this is built.

| Step | Gain, by the profile | Cost |
| --- | --- | --- |
| Link processes beside the leader, which end TLS, sign tickets and pass merged frames | At most 1.3x | Another process to supervise. The filter reads the state, so most of it stays. |
| A faster scheduler | At most 1.25x | |
| Both | Under 2x. Every follower replays 43% in any case, and one that returns needed over 30 s to catch up. | |
| **Cells** | Linear | Below. |

So tuning ends at about 5,000 leases a second, and more needs state that is divided. It divides by site. A lease, a box's capacity and its
receipts concern one box, and a gateway's sum has only one site's updates. Only rounds and the share are global.

- A **cell** is a group of sites with its own log and leader: today's controller for boxes, leases and dispatch. Its log can share the etcd members,
  and its leader can be one of the processes that now follow.
- The **root** keeps tasks, rounds, versions and blobs. It commits one record for each sum, not three for each lease. The centre received a fourteenth of the boxes' bytes here.
- **Exactly once** needs no transaction across the two. The cell already reserves a sum's members before its bytes leave the site. That reservation
  becomes final, the root commits the sum by its ID at most once, and the cell issues the receipts from the root's verdict. A cell that fails over asks again.
- **The share.** The root solves the entitlement over the cells' classes of boxes, as it now does over the fleet's. Each second it sends every cell a
  target and the global lag of each job. Dispatch already needs only those two numbers. `max_leases` is divided in the same way.
- **Staleness** is decided by the root at the commit, so a cell's late news of a seal wastes work and breaks nothing.

Three cells on the three coordinators would triple the limit with no new machine, since each replays the other two on other cores. The consortium
needs 250 leases a second, a twelfth of the limit, so cells would be complexity that no user needs yet.
