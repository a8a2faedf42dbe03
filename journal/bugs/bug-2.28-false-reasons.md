# 2.28: status gave false reasons for a task that does not run

- **Found by** the dashboard tester, a model, in a browser.
- **Symptom.** A paused site, or one outside its hours, was "0 offer dataset". Any key that no box met was blamed on `min_updates`. An incomplete family was "being aggregated", and "decided".
- **Cause.** The scheduler sees a paused box as one without datasets. The outlook knew only that too few boxes were eligible. Every job without demand was taken to be aggregating, and every job of one task to be decided.
- **Fix.** `find_obstacle` returns the key together with the text, and the outlook uses it. It counts the paused and offline boxes by their declared datasets. A waiting family and a composition have their own reasons, and `FamilyStatus` has `is_waiting`.
- **Test.** `tests/api/test_status_text.py`.
- **Cost.** While a task cannot run, its status scans the boxes once for each change of the fleet. `limiting_setting` has more values, and is empty if no key is at fault.
