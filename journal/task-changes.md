# Changing a running task

## Problem

A new learning rate meant a new task, without the version numbers and the optimizer state. The options
were judged on paper.

| Option | Drawback |
| --- | --- |
| Replace the spec at once | A merge that is repeated after a failover could use another optimizer than the first attempt. |
| Apply it only at a publication | A task whose settings keep it from publishing could never be repaired. |
| Store a whole spec for each future version | A change for an earlier version would be undone by the later specs. |
| Discard the updates made with the old spec | They are acknowledged. |
| **Store patches, and apply one whenever no round is sealed and its version is the open one** | A version can mix old and new updates: stale ones, and those acknowledged before an immediate change. |

Each request validates every spec that the pending patches will produce, so applying one cannot fail.
A request that names the open version is refused if that version already has updates of the old spec.

A finished task's boxes had evaluated its last version, which marked them as done with it. An extension
would have found no box to lease, so it clears that mark.

Keeping the best version is opt-in. As a default it would make old logs replay to a state that refers
to models which were deleted.
