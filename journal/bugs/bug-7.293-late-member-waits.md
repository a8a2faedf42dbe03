# 7.293 A late member with `merge_size` waits after its siblings were cancelled

- **Found by:** the core tester, a model, by reading, and shown on a real cluster by the follow-up tester.
- **Symptom:** Three members with `merge_size = 3` trained, and two were cancelled. A fourth published nothing, and status said "its merge family has 1 of merge_size=3 tasks". Without the cancellations it trained apart.
- **Cause:** `start_complete_family` counts only active members.
- **Fix:** In format 3, an active member that has trained shows that the family has reached its `merge_size`. A late member then published on a real cluster, after one sibling's cancellation and another's deletion.
- **Test:** `test_late_member_waits_only_for_a_size_that_its_family_has_not_reached` in `tests/api/test_stalls.py`, formerly an expected failure.
- **Cost:** As without cancellations, late members merge with each other only until the first has an acknowledged update.
