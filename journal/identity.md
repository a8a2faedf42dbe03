# Task IDs and history IDs

## The problem

A task was known by its name and a lease by `box:sequence`. Both return: a name after a deletion, a
sequence after a restore, for any box that the backup lacks. On real clusters at `d384105`
(`tests/deployment/test_identity.py`, of whose 9 cases 8 fail there; the ninth is a control):

| Input | Result at `d384105` |
| --- | --- |
| A new box uploads after a restore, with a ticket from before it | A receipt, under its next lease of another task |
| A real agent is restored to version 0 | No version in 60 s: the agent ignores a grant whose ID it has seen |
| An `int8` or `bfloat16` task is deleted, and its name submitted with a trainer that changes nothing | A weight moves from 1 to 1.0111, or to 0.9969 |
| A submission is repeated with its key, or waits in a paused coordinator | The deleted task exists again |
| A cancellation waits in a paused coordinator | It cancels the next task of that name |
| A watched task is replaced | The watch continues with the other task |

## Decisions

**The history is inside the lease ID.** A restore draws an ID below 10^9, and sequences and round IDs
count from it times 10^9, which fits protocol 1's 18 digits. A separate field would have needed a
check in every table that is keyed by a lease (a worker's recent answers, the agent's seen and
unanswered leases), and released agents would have had none. The old rule added 10^9 to each known
box: it missed new boxes, and gave two restores of one backup the same IDs. A clock would order
histories, but is wrong on just the machine that has been rebuilt. Two random IDs are equal with a
probability of 10^-9.

**A sum names its base model's blob and its task IDs**, and the commit compares them with the
lease's. With unique lease IDs this never fires. It covers what no node can notice, such as every
disk going back at once.

**Task IDs are random, and empty for older tasks.** Deriving the ID from the name and the submission
time would give old tasks one too. But two submissions can share a tick of cluster time, and the
files that boxes keep for old tasks would all have changed their key at the upgrade. An empty ID and
a name are unique, because no later task gets that ID. The ID starts with the wall time, only so that
an upgraded agent can tell whether a record without an ID is older than the task.

**Released agents.** They store a residual under a digest of the grant's `members`. With a lossy
encoding the grant therefore adds a head pattern that matches nothing and names both IDs, and today's
agent uses the same key, so an upgrade of the agent keeps its residuals. No field makes a released
agent empty a `state_directory` except a lower version or another tenant, and the cluster must not
misstate either. Those two faults need the agent's upgrade.

**Late requests.** A submission's idempotency key now counts, and its response is kept in the audit
entry. That does not cover a caller who gave up and submitted again with a new key. Options:

- Check that the caller is still connected: misses one who is, and a close that is not read yet.
- Date the request by the coordinator's replica: it lags by 0.2 s, so an ordinary deletion and
  resubmission would be refused.
- Refuse every action after a pause with a retryable error: the retry recreates the task.
- Chosen: the coordinator notices a pause of over 1 s, dates the requests that it then finds from the
  pause's start, and the leader refuses one whose task was deleted since. A shorter pause is covered
  by the key alone. Both rules see the audit log's last 10,000 entries.

**Searched and found sound:** blob IDs and every cache keyed by them, the spool, subtotals (keyed by
their blobs), worker sessions, the cached lease terms, merge assignments, the dashboard's samples.
**Also fixed:** round IDs across a forced recovery, a merged lease's repeated grant (it took the
settings of a later task of a member's name), and a family's affinities. Dropping those at the
deletion changed how a log of 0.1.0 replays, so they are dropped when the name is reused.

## Rolling upgrades

Three nodes went from `d384105` to this code one at a time, under three released agents, the released
SDK and four tasks, with a submission after each node. The first attempt lost no update, but:

- `get_task` and `watch_task` of the released SDK failed, because a spec had gained a key. With
  `omit_defaults`, responses would have lost documented keys and stored specs would follow later
  defaults. Only later keys are omitted, and only on the wire.
- Once an upgraded node led, the others' coordinators exited 15 times on entries that they could not
  decode. Worse, they applied the entries that they could decode by their own, older rules.

The log now has format version 2, which they refuse outright, and an upgraded follower leaves them
the takeover (by 1.5 s) and the snapshots (for 600 s). At `4277899`, with the leader upgraded first,
last, and last after 16 forced pauses of its coordinator: no server exited, every version equalled
its manifest's mean, and none of 204, 216 and 784 receipts was missing. The released agents then gave
exactly 1 for a reused `int8` name, and continued after a restore.
