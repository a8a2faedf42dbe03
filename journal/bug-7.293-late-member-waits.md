# 7.293 A late member with `merge_size` waits after its siblings were cancelled (open)

- **Found by:** the core tester, a model, by reading, and shown on a real cluster by the follow-up tester.
- **Symptom:** Three members with `merge_size = 3` trained, and two were cancelled. A fourth published nothing, and status said "its merge family has 1 of merge_size=3 tasks". Without the cancellations it trained apart.
- **Cause:** `start_complete_family` counts only active members.
- **Fix:** None was tried. Starting every late member at once would keep a second batch of members from merging with each other. A late member can omit `merge_size`.
- **Test:** an expected failure in `tests/api/test_stalls.py`.
