# 16.106 One task with many tensors blocked every worker

- **Found by:** the tester of limits, a model, on real nodes with mock boxes.
- **Symptom:** A 0.9 MB model of 10,000 tensors, with 1,000 `variance_tensors`, blocked each worker in turn for 7 to 11 s, without end. Another tenant got 35 of 176 receipts. A submission of 20,000 tensors took over 300 s.
- **Cause:** Every name was compared with every pattern, and a list of statistics has one pattern for each. Work went to a thread only by its bytes, though each tensor costs some Python.
- **Fix:** Patterns that spell out a name form a set, and the others one regular expression. Compositions, sums, aggregations and checks of updates leave the event loop beyond about 200 tensors. Large tensors are still checked as they arrive.
- **Tests:** `protocol/test_patterns.py` and `aggregator/test_many_tensors.py` count executed lines.
- **Real runs:** With 27,000 tensors and 2,700 variances, the other tenant got 180 of 177 expected receipts. With 20,000 positional tensors it got 230 of 226. Both submissions took about 2 s.
- **Cost:** A handover to a thread for each step of a small model with many tensors. Thousands of distinct wildcards are still compared with each name, in a thread.
