# 7.242 A slow restart divided a pool of evaluations between two workers

- **Found by:** a tester, a model, on real processes with overloaded cores.
- **Symptom:** After a renewal, each of a gateway's two workers held one evaluation of a version. With `min_sum_size = 2` neither left, and both were reported as `evaluate.no_evaluation`.
- **Cause:** A restarted worker waited a fixed 3 s for the one that collects (7.147), and then kept the evaluation itself.
- **Fix:** It waits up to 20 s more while the leader lists fewer than `worker_count` workers of its gateway.
- **Test:** `tests/gateway/test_evaluation_forwarding.py`, which failed first.
- **Real processes:** Two simultaneous runs on three cores, each with 3 renewals and 3 leader kills, can have 288 evaluations. They lacked 20 before 7.237 and 7.238, 19 and 20 with those, and 6 with this fix too. The counts vary with the faults' timing. In the traces, most were of leases that were never granted, lost in the restart, or revoked at the task's last version.
- **Follow-up tester, a model:** Three real runs, after 7.252 and 7.253, had four agents with distinct values, one or two gateways, and 30 renewals, stops and leader kills. All 100 versions had 4 evaluations and the exact mean. A restart of one of two gateways still divided a pool, and its fix (7.253) replaces this wait.
