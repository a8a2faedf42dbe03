# 7.320 A reused trainer trained on another dataset's cached samples

- **Found by:** the client tester, a model, on real processes.
- **Symptom:** A Flower app that caches its data in a global trained a second dataset's task on the first dataset. It also kept training on a `path` that the policy had replaced (2 of 2 runs).
- **Cause:** An unsandboxed process was reused for any dataset of its trainer and tenants.
- **Fix:** A process serves one dataset name, path and options.
- **Test:** `test_cached_data_serves_only_its_dataset_and_path` in `tests/agent/test_process_reuse.py`.
- **Real run:** Three tasks published 1, 2 and 3, instead of 1, 1 and 1.
- **Cost:** A trainer that serves several datasets is imported once for each, and again after an eviction.
