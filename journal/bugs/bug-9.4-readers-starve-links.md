# 9.4 One tenant's readers stopped every receipt

- **Found by:** the overload tester, a model.
- **Symptom:** While 64 threads listed 200 tasks, another task got 10 of 153 receipts, and none for 53 s.
- **Cause:** Requests and links waited in one FIFO, in which a link has one frame. It advanced by one frame for each turn of all readers.
- **Fix:** Fair queuing by measured CPU time and bytes, among priorities and then among links or tenants. Reads get 20 ms of a batch. A flow's queue is bounded, and a read that has waited 2 s is refused. See [admission](../admission.md).
- **Tests:** `tests/api/test_admission.py`. The script now gives 148 of 152 receipts.
- **Cost:** Beside a backlog of reports, reads get a ninth of the admitted time, and can get `overloaded`.
