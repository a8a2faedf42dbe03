# 7.170 A moved egress log got no successor

- **Found by:** a tester of clients, a model.
- **Symptom:** After `egress.jsonl` was moved, that path had no entry until the agent restarted.
- **Cause:** The handler kept its descriptor.
- **Fix:** Before each entry it compares the descriptor with the path, and reopens.
- **Test:** `tests/agent/test_damaged_state.py:test_egress_log_continues_at_its_path_after_a_move`.
