# Late reports of new blobs

**Problem.** A report names the nodes that fsynced a blob, and can arrive up to 300 s later. Until its commit no status counts the blob, so the
operator may replace its holders ([8.1](bugs/bug-8.1-receipt-for-removed-copies.md)).

The options were compared by reading the code, and only the last was built.

| Option | Why not |
| --- | --- |
| Each copy's acknowledgment has the ID of its disk | A disk that is rolled back keeps its ID. A gateway of 0.5.0 would drop the field from a signed report. |
| Hold the report until new inventories list the blob | The inventories arrive on the same ordered links, and a report cannot be logged outside its frame. |
| Refuse a blob that is older than a holder's link | Every failover would refuse all sums and aggregations in progress. |
| Refuse a blob that is older than a holder's session, or its last loss of files, unless a later inventory lists it | Chosen. |

The leader deletes the doubtful nodes from the blob before it logs the command, so replicas of 0.5.0 compute the same refusal. Followers derive the times from
the commands that they replay. After loading a snapshot they assume a loss at its time. A drain or a change of the zones refuses older blobs even if they are
listed: the status has permitted a stop without knowing of them.

**A wrong guess.** The first version counted only nodes with a session in the replica's own replay. It failed 13 tests whose blobs name nodes that never
link. A node that has had no session since the snapshot cannot be in a later blob, so the snapshot's time is enough.

**What remains.** A blob's ID has whole seconds, and cluster time stands still without a quorum. So a disk that is wiped during such an outage can count for a blob of the
last seconds before it. That is one failed disk, which f covers, and the node's second inventory drops the copy. Files that are deleted under a running node are noticed
only by its next inventory.
