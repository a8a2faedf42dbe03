# 7.193: an outage of the cluster moved the time since which a box was offline

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** After all nodes were down for 34 s, `site boxes` showed a box as offline since 34 s later.
- **Cause.** The time was converted from cluster time, which stands still in an outage, with the current origin.
- **Fix.** From format 3 on, a box's record stores the wall-clock time when it goes offline.
- **Tests.** `tests/api/test_offline_boxes.py`.
- **Cost.** 9 bytes for each box that has been offline. A box that went offline before the upgrade keeps the converted time.
