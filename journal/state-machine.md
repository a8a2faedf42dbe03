# The state machine and its log

## Apply before commit, or after

The scheduler must see each grant before it decides the next. Applying only committed batches needs a second, tentative copy of every box's free capacity. Applying first needs a reload when leadership is lost, which is rare and happens on a node that has just become a follower. We apply first. Reads come free: compute the answer, then wait for the next batch, whose epoch comparison also proves leadership. The cost is one etcd write per read batch, and no follower reads.

## Receipts without a table

A retry must get its receipt after publication. A table of receipts grows by 2,500 rows a second at the headroom target. Lease IDs are `box:sequence`, and most leases succeed, so we store the exceptions: each box's last 64 rejections and a floor. The price is that a receipt cannot name the version that it entered; the manifest does.

## Unique blob IDs instead of content names

The starting design named blobs by content and tombstoned them one by one. Two tasks with the same initial model, or two identical sums, then collide with a tombstone, and the tombstone set needs its own expiry. Unique IDs with a creation time allow one committed range tombstone. The digest is still recorded and checked.

## A vanished box's leases

Freeing them after 15 s would discard a third of the fleet's work whenever an aggregator node dies and reconnection takes longer than that. They stop counting at once instead, so the task is leased elsewhere, and stay valid until their deadline.

## Splitting with work in flight

The starting design publishes the acknowledged updates and then splits. Running leases would have to be revoked (about half a lease of every member's share: 8% of a window with 100 s leases, by arithmetic) or drained (the same loss). Each new group instead inherits the open round and the running leases, and projects the trunk and its own heads out of them. Pausing or cancelling a member is the same operation.

A member that arrives after its family's first acknowledged update trains apart. Joining needs an empty round, so either the newcomer waits for one or the incumbents lose their running leases; both break the share promise. `merge_size` lets a family wait for its members.

## What the deterministic simulation found

`tests/deterministic` runs the production driver, controller, scheduler and sum committer on a virtual-time event loop. etcd, the network, disks, boxes and the rest of the worker are models.

| Seeds | Bug |
| --- | --- |
| The first | A merged job's spec had `+` in its name, which its own schema refuses: every snapshot with a family was unloadable. No scenario test had taken a snapshot of a family. |
| 1 in 100 | A cancelled member that still shared leases with its group published repeatedly and accepted updates past `max_staleness`. |
| 1 in 100 | A group inherited revoked leases that named none of its tasks, and kept them after they ended. |
| 3 in 1,000 | A new leader sent repair orders before any worker had linked, then waited 10 s for them. With a failover every few seconds, repair never ran. |

## Cancelling

Cancelling first revoked the running leases. A revoked lease counts for nothing, so the task's last window lost half a lease: shares of 0.72 to 0.87 with 200 to 400 s leases, which no scheduler can foresee. Cancelling now only stops new leases, and the last round seals when no running lease is left. Deleting revokes.

## An exception in the scheduler

The scheduler's callbacks run inside commands, so one exception crashed every replica, again in every replay. Catching it around the command would leave the state half changed. It is now caught around the callback, and the scheduler is rebuilt from the state at its next use, at most every 10 s. The rebuild may fail on the same state, so loading, saving and a task's status work without a scheduler, and the task at fault can be deleted. The old scheduler's share windows are not carried over, because they may be the cause. The simulator, the tests and the fault campaign still fail on such an exception. The wrapper costs 80 of about 3,400 bytecodes a lease.
