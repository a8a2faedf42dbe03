# Admission, and a slow leader

Without any fault, a pull, a scrape, 64 readers or one cohort task deposed the leader or stopped all receipts (bugs 9.2 to 9.6 and 9.10). Each time, some work on the
leader's event loop had no bound, and its slowness was taken for a failure. All figures are from one machine that other work kept busy, and from single runs unless several are given.

## The order of work

Links and requests waited in one FIFO. Strict priorities would starve `pause` on a saturated leader, so `replication/admission.py` does start-time fair queuing on two levels:
among four priorities by weight, and then among links or tenants. Work is charged after it has run, by its CPU time or its bytes, whichever is the larger part of a batch.
That replaced a special case by which a cell's cheap frames bypassed the queue.

The first version let reads take whatever the links left of a batch. That is fair, but every batch was then full, and short leases wait for commits. The table is for a leader
on half a core, 3,000 boxes with leases of 0.5 s, and 64 readers that list 208 tasks.

| Version | Receipts a second | With the readers | `pause` |
| --- | --- | --- | --- |
| One FIFO | 1,735 | 74 | Failed |
| Fair queuing | 1,219 | 563 | 3.4 s |
| With 20 ms of reads in a batch | 1,445 | 916 | 0.6 s |

So the target of 90% is missed on a saturated leader. Nearly all of those reads were refused, and one alone took 1.6 s. A leader that is not saturated kept 148 of 152 receipts.
Without readers, four alternating pairs gave 1,271, 1,378, 1,031 and 1,139 before, and 1,268, 1,128, 1,013 and 953 after: 10% less on average, for a cause that was not found.
Reusing the renewals' connection, in the last two pairs, did not change that.

## Large answers and transfers

- **A thread** takes the GIL for 5 ms at each system call of the loop, and needs a copy of the state. Not built.
- **A forked child** has a consistent copy for every query. It forks a process with threads, and reference counts copy its pages. Not built.
- **Steps** were chosen. A query hands its lazy lists to `Call.builder`, and each item is encoded when it is produced. Each item is consistent, but the list is not of one moment.

With 9,901 tasks, the longest iteration of the loop took this much CPU time, including the leader's own planning:

| Answer | Size | Duration | Longest iteration |
| --- | --- | --- | --- |
| `/metrics` | 5 MB | 2.0 s | 92 ms |
| `/v1/tasks` | 9 MB | 1.1 s | 57 ms |
| `/v1/status`, in one step | | 0.1 s | 78 ms |
| `/arrays` of 4.2 million values | 83 MB | 1.1 s | 124 ms |

A client's TLS connection belongs to the loop that accepted it, so transfers stay there, with one chunk in an iteration. In three alternating runs, a pull of 200 MB through the
leader took 168 to 427 MB/s before and 205 to 417 after. A fleet that did not saturate the leader got 2,341 to 2,450 receipts a second before, and 2,266 to 2,475 after.

## Evaluations on a narrow link

Bounding batches is not enough: 110 MB of evaluations would still precede every receipt in the worker's FIFO. So a worker defers them, and keeps each lease's order ([16.36](bugs/bug-16.36-deferred-evaluations-stall-training.md)).
The reproduction sends counts, which now take one byte each, so these runs use fractions. 3,000 boxes report 4,096 values each.

| Link | Pauses | Elections | Another task's receipts | Evaluations committed |
| --- | --- | --- | --- | --- |
| 100 Mbit/s | No | 0 | 220 of 227 | All |
| | Yes | 0 | 300 of 302 | All |
| 40 Mbit/s | No | 0 | 295 of 303 | All in 121 s |
| | Yes | 0 | 290 of 302 | 1,403 in 121 s |
| 20 Mbit/s | No | 2 | 114 of 378 | Unreadable |
| | Yes | 0 | 290 of 302 | 1,203 in 121 s |
| 10 Mbit/s | No | 1, and every box disconnected | 40 of 230 | 442 in 92 s |
| | Yes | 3 | 250 of 303 | 398 in 121 s |

The wrong guess was that bounded batches pace themselves. They do so only for the majority: on a full link the third member fell ever further behind, and appends then stopped.
So the leader tells the workers to pause after a slow append. At 10 Mbit/s one batch takes longer than etcd's election timeout, which is the likely cause of what remains.

## Slow is not dead

A longer takeover timeout would delay every failover, and a probe of the port cannot tell a busy process from a paused one. Instead a thread rewrites the head with its own value
while the main thread uses CPU time. That needs a running process and a quorum, changes only the head's revision, and ends after 10 s. A follower of 0.5.0 ignores it.
It cannot run during one long call that holds the GIL, such as a collection or the encoding of a snapshot, so the takeover timeout still grows with the fleet.

| Event | Before | After |
| --- | --- | --- |
| A patched leader spins for 3 s, twice | 2 elections | None |
| Its node is killed, until a new leader answers | 0.7, 1.2, 1.3 s | 0.7, 0.9, 0.9 s |
| Its node is paused | 1.3, 1.4 s | 0.8, 0.9 s |
