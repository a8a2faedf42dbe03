# 7.329 A disconnected box ignored a lower capacity

- **Found by:** the client tester, a model, on real processes.
- **Symptom:** With the nodes stopped, two trainers still ran 15 s after the policy set `slot_count = 1` (2 of 2 runs).
- **Cause:** Only the cluster's Welcome revoked the excess leases.
- **Fix:** The agent stops the newest leases that exceed the new capacity.
- **Test:** `test_lower_capacity_applies_without_a_welcome` in `tests/agent/test_policy_enforcement.py`.
- **Real run:** One trainer runs.
- **Real follow-up (a new tester, a model):** Disconnected real boxes obeyed lower slots, compute and uplink, and two other edits stopped nothing.
