# 1.2: a change of `compute_units` stopped all leasing

- **Found by** the tasks tester, a model.
- **Symptom.** No tenant got a lease until the changed task's running lease ended. A split had the same effect.
- **Cause.** `Packing.add` charged a running lease its job's current units. The state machine refused the resulting
  decision, which ended every plan at the same box.
- **Fix.** A held lease is packed with its own units. A refused decision skips only its box, and counts in
  `lomara_scheduler_failures_total`. A failed split decision or aggregation order skips only its job.
- **Tests.** `leadership/test_fault_containment.py` and the [command sequences](../command-sequences.md).
- **Cost.** None.
