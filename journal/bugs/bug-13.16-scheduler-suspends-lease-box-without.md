# 13.16: The scheduler suspends a lease on a box without suspension

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** The scheduler suspends a lease on a box without suspension. The state machine refuses, and the leader logs a failure.
- **Cause.** `scheduling/dispatch.py:_get_capacity`.
- **Fix.** None has been tried. It is open.
- **Tests.** `scheduling/test_known_defects.py::test_no_lease_is_suspended_on_a_box_without_suspension`, as a strict xfail.
