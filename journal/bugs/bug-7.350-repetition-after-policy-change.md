# 7.350 A box could repeat an evaluation after its policy had changed

- **Found by:** the follow-up tester of [7.340](bug-7.340-reconnection-loses-evaluation.md), a model, by reading. It was shown with a scripted worker only, and was never released.
- **Symptom:** A lease expired between a Hello and its Welcome, and the policy's rules for it then changed. The box still repeated its evaluation after the Welcome.
- **Cause:** `abandon_leases` covered the running and the unanswered leases, but not the Hello's list.
- **Fix:** It covers that list too.
- **Test:** `test_policy_change_covers_a_lease_that_ended_after_the_hello` in `tests/agent/test_repeated_evaluation.py`, which failed first.
- **Real follow-up (a new tester, a model):** A real box repeated the evaluation without the policy edit, and not with it. That run preceded acknowledged evaluations (7.298).
