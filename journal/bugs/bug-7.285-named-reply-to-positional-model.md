# 7.285 A ClientApp's named reply to a positional model was invalid

- **Found by:** the tester of clients, a model, as a lead; the follow-up tester reproduced it on real processes, also on 92ef98a.
- **Symptom:** With the documented `{str(index): array}` model, an app that replies with its network's names failed with `invalid_tensors`.
- **Cause:** A reply with names was always matched by its keys.
- **Fix:** It is matched by position if the model's names are indices and the reply has none of them.
- **Test:** `tests/agent/test_flower_order.py::test_named_reply_to_a_positional_model_is_matched_by_position`, which failed first.
- **Cost:** None.
- **Follow-up** (a second tester, a model): three tensors of equal shapes trained in their positions on real processes. Nothing found.
