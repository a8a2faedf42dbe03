# 7.105 A residual beyond the norm bound blocked or replaced later updates

- **Found by:** the tester of clients, a model.
- **Symptom:** With `int8`, every box diverged once, and `max_update_norm = 10` was then set. Deltas of norm 0.63 were rejected indefinitely. In a private task, the update after a clipped one had a mean step of 0.0006 instead of 0.02.
- **Cause:** Only a receipt replaces the residual, and it is computed before clipping.
- **Fix:** A grant after an invalid update has `discard_residual`. The agent empties the residual of a clipped update.
- **Test:** `test_grant_discards_the_residual_after_an_invalid_update` and `tests/agent/test_file_faults.py:test_clipped_update_leaves_no_residual`.
- **Cost:** Each such box still has one update rejected. Clipped updates have no error feedback. Released agents have neither fix.
