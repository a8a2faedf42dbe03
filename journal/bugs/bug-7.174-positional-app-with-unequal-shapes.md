# 7.174 A ClientApp that reads by position failed on a file with unequal shapes

- **Found by:** a tester, a model. `docs/trainers.md` said that it works, also in 92ef98a.
- **Symptom:** Every lease failed in `load_state_dict`.
- **Cause:** A box learned the order from the app's reply, and an app that gets a wrong shape raises instead of replying.
- **Fix:** The box then tries the layers in natural order, with `weight` before `bias`. It keeps only the order that the reply names and trains again, so a guess never reaches an update (but see 7.200).
- **Test:** `tests/agent/test_model_naming.py::test_app_that_reads_unequal_shapes_by_position_trains_on_a_file`, which failed first.
- **Second fix:** If PyTorch's `load_state_dict` raised, the box calls the app with empty arrays. That error names every tensor in the network's order, which becomes the guess, so layers in any order train. The test's `unsorted` cases failed first. A real agent then trained and evaluated such a network exactly.
- **Limit:** A safetensors file records no order. If neither the names nor the app's error reveal it, only a search among all permutations would remain. The error names the two ways to submit an order, which `test_order_that_neither_names_nor_a_reply_reveal_gives_advice` checks.
- **Cost:** While the order is unknown, an app that raises for another reason runs twice in a lease, or three times after a size mismatch.
- **Follow-up (a new tester, a model):** The advice test is as strict: it has the same assertion, with an app that still reveals nothing. `test_app_that_checks_unequal_shapes_itself_trains_on_a_file` is expected to fail.
