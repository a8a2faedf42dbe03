# 7.346 A slow import can starve one dataset's task (open)

- **Found by:** the reviewer of 7.320, a model, on real processes.
- **Symptom:** A box had one trainer process, withheld `timings`, and served two datasets' tasks with 5 s rounds. With a 15 s import, they published 20 and 0 versions in 150 s. In five runs of 90 s, with imports of 15 or 22 s, most leases expired and each task published 2 to 7. With one dataset, or the agent of 92ef98a, each published 17.
- **With `timings`:** Few leases expired, and no task starved in five runs. Four datasets on two processes published 4 versions each in 150 s, against 23 or 24 with one dataset.
- **Cause:** Since 7.320, another dataset needs another process. A lease expires during its import, and the other task's lease takes that unused process.
- **Open:** No fix was tried, for lack of time. Reserving the process does not suffice, because the other lease would evict it. The scheduler would have to repeat the task's lease, or lengthen it after an expiry. The fix of 7.320 stays, because training on the wrong dataset is worse.
- **Test:** `tests/agent/test_import_starvation.py`, whose case with two datasets is expected to fail.
