# 16.77 A NumPy scalar in a cell's report crashed its leader

- **Found by:** the agent's developer, a model, from a failing seeded cluster. It was a regression of the fix of 13.2, and in no release.
- **Symptom:** `take_frames` raised `TypeError` while a box that had failed a job was unavailable for it.
- **Cause:** A sum of NumPy booleans became part of the report, and msgspec encodes no NumPy scalar.
- **Fix:** The count is converted to `int`.
- **Test:** `compatibility/test_format_4_logs.py::test_release_follows_this_leader_and_loads_its_snapshots`. Its script imported the installed package instead of the checkout, so the author's run had passed. It now uses the test's own path.
- **Cost:** None.
