# 7.292 A submitted model that took over 300 s to store was refused

- **Found by:** the core tester, a model, by reading. [7.51](bug-7.51-slow-store.md) had left it.
- **Symptom:** In a test, a submission whose store outlasted the blob horizon got `unavailable`, as each later attempt would.
- **Cause:** Only workers held the horizon for their stores.
- **Fix:** While it stores a model or a bundle, a coordinator renews a hold at the leader every 15 s. An earlier release's leader ignores the field.
- **Test:** `test_submission_that_stores_for_longer_than_the_horizon_is_accepted` in `tests/api/test_partial_faults.py`.
- **Cost:** Orphans are deleted later meanwhile. A failover after the store's first 300 s can cost that attempt.
- **Real run:** None reached 300 s, with or without the fix. Throttled writes first tripped the 15 s disk timeout, and in a second attempt the disk filled up.
- **Follow-up (a new tester, a model):** With throttled links between real nodes, a store of 337 s was accepted. Without the fix, no task existed after 520 s. In two runs, a planted orphan was deleted 61 s and 74 s after the answer. A hold lapses 60 s after its last renewal, and renewals end with the store. The SDK did not wait that long: see [7.301](bug-7.301-client-abandons-slow-submission.md).
