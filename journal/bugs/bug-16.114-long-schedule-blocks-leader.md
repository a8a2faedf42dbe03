# 16.114 A change of a task with 99 pending changes and a large `config` blocked the leader for 10 s

- **Found by:** the tester of limits, a model, on real nodes with mock boxes.
- **Symptom:** At 3.1 MB, each change took up to 12 s, and another tenant got half of its receipts.
- **Cause:** Each check applied every pending change, which converted and encoded the whole `config` again.
- **Fix:** A change converts only its own values and shares the others. The size of a schedule encodes each array once.
- **Tests:** The last two of `cells/test_pending_changes.py`.
- **Real run:** The largest change took 1.7 s on overloaded cores, and the other tenant got 70 of 78 expected receipts.
- **Cost:** None. A `config` of very many keys, or a long `tensor_order`, is still visited for each pending change.
