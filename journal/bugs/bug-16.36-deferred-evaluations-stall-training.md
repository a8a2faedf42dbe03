# 16.36: Deferred evaluations stalled other tasks on the same boxes

- **Found by** a tester of the fixes, a model.
- **Symptom.** With 600 boxes of 2 slots and 20 Mbit/s between the nodes, a cohort task with 4,096 fractions cut another tenant's receipts from 83 a second to 27. Without arrays it got 74.
- **Cause.** The fix of [9.2](bug-9.2-evaluation-arrays-depose-leader.md) deferred every later report of a box, also the releases of its other slot. That reproduction's second task had boxes of its own.
- **Fix.** Only the reports of the same lease, and those of the box's connection, wait for a deferred one. The task then got 74 a second.
- **Tests.** `aggregator/test_report_queue.py::test_evaluation_delays_no_other_lease_of_its_box`, which failed before.
- **Cost.** The training takes its part of the link, so in single runs 223 results instead of 473 were committed after 40 s.
