# 7.222 The scheduler divided by zero for a box that can run no job

- **Found by:** the tester of the fixes of merged members, a model, in the random command sequences. No release has it.
- **Symptom:** while a synchronous job had a last start due, deciding such a box without suspension raised `ZeroDivisionError`. The leader rebuilt its scheduler, which failed again.
- **Cause:** `Dispatcher.decide` limited the slices of new leases whenever any job had a last start, and divided the uplink by the box's possible leases, which were 0.
- **Fix:** such a box starts no lease, so the step is skipped.
- **Test:** `tests/leadership/test_command_sequences.py`, of which three tests failed before, such as seed 19. `test_box_without_room_that_offers_no_task_is_decided_during_last_starts` in `tests/scheduling/test_synchronous_share.py` also fails without the fix.

The follow-up tester of the scheduler, a model, read the change and ran its tests, but did not repeat this case on real processes.
