# 16.27 A site's pause delayed a task that had all its results

- **Found by:** a tester of the fixes, a model.
- **Symptom:** `evaluation_box_count` was 10, for three boxes. Two were paused after their results, and the third then answered. `wait_for_task` did not return, and `best` stayed undecided. By the rules, that lasts 5 minutes, or 24 hours if most members are paused.
- **Cause:** A paused site's boxes leave the panel, and the root waited for them as for members that had vanished. The fix of 13.6 relied on a full count, which such a panel never reaches.
- **Fix:** Each cell reports its number of paused boxes, and the root counts them as online members, up to the panel's previous size. A version that they lack is still owed.
- **Test:** `tests/core/test_evaluation_record.py:test_paused_site_delays_only_what_it_lacks_if_the_panel_has_every_box`.
- **Cost:** One more field in a cell's progress. It waits for cluster version 5.
