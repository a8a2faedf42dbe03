# 16.10: Boxes stayed on a gateway whose disk was stalled or slow

- **Found by** the limits tester, a model.
- **Symptom.** 3 receipts in 85 s instead of about 50, beside three idle nodes.
- **Cause.** A worker's health had only its spool's threads, which an upload in memory does not use. A gateway also waits for its model cache and its held updates.
- **Fix.** A step of either that takes over 5 s is a failure of the gateway for 20 s, and for up to 320 s if it recurs. The leader already moves leases away from a failing gateway.
- **Tests.** `gateway/test_stalled_disk.py::test_leases_move_to_the_nodes_when_only_the_held_updates_use_the_disk`, which failed before. The tester's script shows neither the stalled nor the slow case.
- **Cost.** Meanwhile the site's updates cross the wide-area link one by one. `lomara gateways` still does not name the disk.
