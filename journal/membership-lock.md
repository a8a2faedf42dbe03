# Cancelling a stalled membership change

## Problem

A restarting coordinator removes its etcd member, joins as a learner and is promoted, under a lock
that never expired. With five coordinators: A dies as a learner, B restarts and waits for A for
ever, and C's crash leaves two of four voters. Only two nodes are down, and the cluster has stopped.
A live node with a full disk did the same. `tests/consensus/test_membership_lock.py` reproduces
both: B did not vote within 45 s.

## Options

| Option | Verdict |
| --- | --- |
| Let the lock expire | etcd cannot fence a membership request, so a paused holder acts later. And B's removal then leaves three voters of five: a write is on two disks, while a cold start assumes three. Rejected on paper. |
| Add the new member before removing the old | Never shrinks the quorum, but a node needs two peer URLs and two logs, and six voters of which two are dead and one down have no quorum. Rejected on paper. |
| Cancel the change, and leave a placeholder | Chosen. |

The waiting node commits the cancellation with the same compare-and-swap as the lock, completes the
holder's removals, removes its learner, and adds a voter with the holder's peer URL that it never
starts. The cluster is then in its ordinary state with one node down.

- Every delayed request of the holder fails by etcd's own validation (`ValidateConfigurationChange`):
  a removed ID is never reused, and a peer URL is unique.
- Four voters and five both need three, so the placeholder costs no availability. With an odd count,
  as when the holder was a new fourth coordinator, it would enlarge the quorum and is left out.
- If the holder's etcd starts late, it adopts the placeholder. That ID has never voted or
  acknowledged anything, so this is etcd's ordinary way to join.
- The waiter cancels after 5 s if the holder's supervisor is unreachable or its etcd is not running.
  A running learner gets 20 s, doubled each time, so two slow transfers cannot cancel each other for ever.
- Nothing is cancelled beside a sole voter, after a forced recovery: see [etcd's releases](etcd-versions.md).

Both tests now take 9 to 11 s, including B's wait, C's crash and a commit (one run, on a busy machine).

## Surprises

- A member's ID is a hash of its URL and the current second, so a placeholder that is added in the
  same second as the removed learner is refused as "member not found". The supervisor's retry covers it.
- Half of the five-node bootstraps took 10 s instead of 1.3. That was first blamed on etcd 3.5.30. In fact
  four supervisors are enough for a cold start, but not for a bootstrap, and the failed attempt
  blocked the next for 9 s. A new cluster now waits for all.
