# 7.5 A round was aborted while its gateway held the minimum

- **Found by:** the clients and connectors tester, a model.
- **Symptom:** Every round was aborted once, and two versions took 56 s instead of 40 s.
- **Cause:** The abort counted only acknowledged updates, and gateways' deadlines ignored `abort_seconds`.
- **Fix:** No abort while deliverable uploads meet the minimum. The leader then asks for them at once.
- **Test:** `tests/core/test_min_sum_size.py:test_round_asks_for_its_held_minimum_instead_of_aborting`.
- **Cost:** One more sum in such a round.
