# 1.8: a restarted node counted before its inventory

- **Found by** the storage and operations testers, both models.
- **Symptom.** "0 with fewer than 2 copies" appeared while a restarted node was empty. Taking the next node down then
  lost versions.
- **Cause.** Every node with a session counted: the dead process's session for 5 s, and the new one at once.
- **Fix.** A copy counts only if its node has a responsive link to this leader, and has answered an inventory that was
  requested after the last of its links opened or closed. A blob that is older than the node's latest link must be in
  that listing, because a commit can name a copy on the previous disk. Repair still waits for the session to end, or
  each failover would copy everything. Without a leader, `lomara status` prints no count. The fault campaign's sleep
  after a wipe, which hid this bug, is gone.
- **Tests.** `leadership/test_inventories.py`. The deterministic cluster also checks every 0.1 s that a count of 0
  implies f+1 files.
- **Cost.** The count is above 0 for a moment after each failover or worker restart. A machine that goes silent
  without closing its connections counts until it is unresponsive: 1.5 s, or up to 5 s under load. Followers' metrics
  have no confirmations and give a lower bound.
