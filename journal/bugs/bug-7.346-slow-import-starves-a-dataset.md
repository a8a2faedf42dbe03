# 7.346 A slow import can starve one dataset's task

- **Found by:** the reviewer of 7.320, a model, on real processes.
- **Symptom:** A box had one trainer process, withheld `timings`, and served two datasets' tasks with 5 s rounds. With a 15 s import, they published 20 and 0 versions in 150 s. In five runs of 90 s, with imports of 15 or 22 s, most leases expired and each task published 2 to 7. With one dataset, or the agent of 92ef98a, each published 17.
- **With `timings`:** Few leases expired, and no task starved in five runs. Four datasets on two processes published 4 versions each in 150 s, against 23 or 24 with one dataset.
- **Cause:** Since 7.320, another dataset needs another process. A lease expires during its import, and the other task's lease takes that unused process.
- **Fix:** A lease whose import left it less time than the import took, or than `train_seconds`, ends with the error `slow_import`. While the job's round is late, or the job evaluates, its leases on that box then get 3 times the duration of the longest such lease that expired. The pool's rules and limits are unchanged. In a model of the pool, a buffered task and an evaluation-only task also starved with `timings`, and no longer do.
- **Real run:** With the second task submitted 12 s later, the tasks published 7 and 7 versions in about 190 s, instead of 27 and 0 (one run each).
- **Cost:** Each change of dataset still takes an import, now within a lease, so the task that had the process publishes less. A changed task, or a leader that starts from a snapshot, learns the time again from an expiry. A revoked lease can carry the error too, and the scheduler ignores it there.
- **Failed attempt:** Learning the training time from every expired lease without timings left the buffered task starving, and extended 7.369 to those boxes.
- **Left by that fix:** Code whose import has never succeeded on the box is not reported, because a hung import would get leases of 15 minutes. Neither is a private task's bundle, which could choose the error from the data. In the model, a sandboxed bundle's first import is then evicted for ever in 1 of 12 cases without `timings`. Sandboxed bundles never shared a process, so 7.320 did not cause that.
- **Second fix:** Such an import is exempt from the process limit until its first use, while memory is spare, as in 7.64. `test_first_import_continues_beside_another_lease` tests the real pool, and the scheduler's model of the pool got the same rule. Without spare memory the starvation remains, as a stated limit.
- **Test:** `tests/scheduling/test_slow_imports.py`, and `tests/agent/test_import_starvation.py`. The latter's expected failure was replaced: it gave the pool leases of no duration, which only waiting or sharing a process could pass.
- **Follow-up, by a model that did not write the fix:** On a real box behind a gateway, with a 15 s import and no `timings`, two tasks, and three with suspension, all published before and after a failover and a cancellation. The nodes and gateway of 92ef98a accept and count `slow_import`, and the second task starves there, so the upgrade order in CHANGELOG.md matters. No timing left the box. The error tells the cluster, which sees each lease's duration anyway, that the lease waited for an import; docs/hospital.md now says so. The fix caused 7.373.
- **Review of the tests:** Eight scheduler cases fail without `record_slow_import`. They use a model of the pool, so no test joins the real pool and the scheduler. The replacement dropped the passing case of one dataset on the real pool, which is restored. The rule for private bundles had no test, and now has one.
- **Third fix:** When a lease would evict an idle process whose import took 5 s or more, and which itself replaced an evicted one, that process is exempt from the limit while memory is spare and it has no open GPU. Imports take that memory first. Two datasets on one process then import twice each, instead of at every change: `test_alternating_datasets_stop_repeating_a_slow_import_while_memory_is_spare`. Without spare memory nothing changes. The scheduler's model of the pool lacks this rule, so it covers that case. Retaining at the first eviction was rejected, because a dataset that is used once would hold the memory too.
