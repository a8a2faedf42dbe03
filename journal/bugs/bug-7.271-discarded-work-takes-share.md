# 7.271 A task that kept discarding its leases took other tenants' share

- **Found by:** the core tester, a model, from the share that 7.262's tasks reported.
- **Symptom:** Beside a task whose `abort_seconds` was under its `train_seconds`, another tenant's task had a share of 0.78 over 600 s. Repeated changes of `config` did the same.
- **Cause:** A revoked lease is erased from its job's ledger, so that the job is repaid. This job's lag stayed at the maximum, and the other's rose to meet it.
- **Fix:** The state machine tells its observer when a job's own abort or change revokes leases. They are repaid only if the job had no other such event in the last window. Never repaying them would cost a task its share for one ordinary change.
- **Test:** `tests/scheduling/test_aborts.py`. The real run of 600 s then gave the other task 0.94, and a run of 150 s gave it 0.89.
- **Cost:** Such a task's `window share` includes time that usage lists as revoked, and that `lomara verify` omits. A replica that loads a snapshot repays once more.
- **Follow-up:** a second tester simulated failovers, pauses and withdrawals, which charge no task unless they make it abort twice. A few changes did: [7.291](bug-7.291-few-changes-cost-share.md).
