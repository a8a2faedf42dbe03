# 16.117 Sixteen concurrent submissions of models with many tensors deposed the leader

- **Found by:** the tester of limits, a model, on real nodes.
- **Symptom:** Sixteen models of 25,000 tensors caused an election within 3 s, in two of two runs.
- **Cause:** Each was inspected in its own thread, by Python loops. The event loop waited for the GIL behind all of them, and missed its renewal. That is by reading; the fix's effect agrees with it.
- **Fix:** Models whose header exceeds 64 kB are inspected in one thread, also when a pull joins their frozen tensors. The script had no election in two runs.
- **Test:** `api/test_inspection.py`.
- **Cost:** Such a model can wait behind another tenant's.
