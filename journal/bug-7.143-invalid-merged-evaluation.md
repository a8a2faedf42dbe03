# 7.143 One member's invalid evaluation discards the others' (open)

- **Found by:** the tester of the agent's fixes, a model, in three runs with real agents. It is a remainder of 7.108.
- **How it shows:** one merged member's `evaluate` returns a plain dictionary, or a scalar that is `None`. No member gets an evaluation from that lease.
- **Cause:** `_evaluate_models` calls `_require_type` and `_copy_scalars` outside each member's `try`.
- **Fix:** not attempted. Move both calls inside it.
- **Test:** the strict expected failure with the reason 7.143.
