# 7.284 A slow ClientApp evaluation expired in every lease

- **Found by:** the follow-up tester of clients, a model, on real processes.
- **Symptom:** With an ordinary safetensors file, an evaluation of 20 s expired in four of four leases of about 30 s. 92ef98a finished in one.
- **Cause:** The fix of 7.254 needed two evaluations in one lease, and saved no progress.
- **Fix:** Each trial's metrics are saved until the evaluation ends. If the version has changed since, the box learns the order by training.
- **Test:** `tests/agent/test_flower_order.py::test_evaluation_completes_with_one_call_in_each_lease`, which failed first.
- **Cost:** Such a box still loses up to two leases. The real rerun finished in the third.
