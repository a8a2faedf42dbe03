# 16.113 With cells, every change and round resent all of a task's pending changes

- **Found by:** the tester of limits, a model, on real nodes with mock boxes.
- **Symptom:** 100 scheduled changes of 240 kB made each etcd member 3.7 GB, and stopped another tenant's receipts for 32 s.
- **Cause:** Each definition of a job had every pending change whole, and both logs store it.
- **Fix:** From cluster version 5, a definition omits their `config` and `tensor_order`, which only the root applies.
- **Test:** `cells/test_pending_changes.py::test_definition_omits_the_pending_configs_and_keeps_the_limits`.
- **Real run:** etcd stayed at 220 MB, and the other tenant got 130 of 126 expected receipts.
- **Cost:** None. Each definition still has the present `config` twice.
