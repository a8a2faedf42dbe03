# 13.16: The scheduler suspended a lease on a box without suspension

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** The state machine refused the decision, and the leader logged `the scheduler failed`.
- **Cause.** Beside a queued lease, a decision may use only the uplink of the other slots, so that no oversized slice passes along a chain. A running lease with a larger, fixed slice then no longer fitted, and was left out. A box with suspension suspended it needlessly.
- **Fix.** If the running leases do not fit, `_pack_held_leases` gives them their present slices and the box's free uplink.
- **Test.** `scheduling/test_known_defects.py::test_no_lease_is_suspended_on_a_box_without_suspension`, which failed first.
- **Cost.** None measured.
