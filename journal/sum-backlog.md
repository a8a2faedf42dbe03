# A large sum avoids a backlog

## Problem

In [`consortium` at full size](full-size-after.md#consortium), one of three central machines was half as fast as the best, and other tenants took a third of its cores. Its workers were top-ranked for most jobs.
Sums waited up to 154 s for their memory budget, while those at the other two machines hardly waited. A gateway drew a worker at random, and kept it. The mean queue then exceeded 20 s, so
[the leader halved every task's leases](sums-by-bytes.md#congestion-k19) for 215 s, before any fault and with the links half idle.

## Options

| Option | Verdict |
| --- | --- |
| A gateway avoids a worker that has one of its own sums for long | Rejected on paper. Each gateway would learn only by adding a sum to the queue, and a large sum takes a slow worker 10 s. |
| A busy worker refuses the sum | Rejected on paper. If all are busy, the backlog moves to the gateways' retries, where the leader does not see it. |
| A gateway asks for the backlog | **Chosen.** It costs a round trip for each sum of 3 MB or more, and up to seven concurrent ones if the drawn worker has over 50 MB ahead. |

The backlog is in bytes, not seconds. It rises with a request's header, before a wait could be measured, and equal backlogs give each worker sums in proportion to its speed.
Only the workers that a sum could have drawn are asked, because a third node would need its own subtotal. A worker that does not answer in 2 s comes last.
Copies and the reducer's additions stay on the slow node. Smaller sums still queue for its compute threads.

## Result

In the next run, the traced sums' waits for memory before the loss fell from 3,234 to 38 s in all, and the slots without a lease from 22% to 1.1%. That run also had 8 workers on each machine instead of 4, and other machines,
so the gain of the query alone is not known. Its workers answered about 14 queries a second before the loss, and 22 after it.
