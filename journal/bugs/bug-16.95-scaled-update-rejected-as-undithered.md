# 16.95 A gateway rejected an upgraded agent's clipped or divided update as undithered

- **Found by:** the clients tester, a model, on real processes.
- **Symptom:** With `min_sum_size = 2`, every update was `invalid` and the task stalled: a private task from a bfloat16 checkpoint, or whole counts or a zeroed buffer with a `work_fraction` of 2.
- **Cause:** The gateway took base + delta for the trained value, but the agent scales the delta after the dither. With [16.82](bug-16.82-shrunk-values-rejected.md) and [16.90](bug-16.90-constant-rejected-as-undithered.md), it was the third false rejection by that inference.
- **Fix:** The trainer's process reports that it dithered, and the `upload` declares it. The gateway inspects only the other updates: those of earlier agents, interpreters and clients, and of leases that predate the rule. Only a grant of format 5 asks for dither, so no worker of 0.5.0 gets the field. The agent's and the gateway's saved uploads keep it.
- **Test:** `tests/gateway/test_agents.py::test_dithered_update_is_accepted_whatever_its_values`.
- **Cost:** The gateway trusts its own site's box on this. It no longer reads the model and the update again for an upgraded agent.
