# 16.16: A transfer that waited at a congested worker survived its box's revocation

- **Found by** the limits tester, a model.
- **Symptom.** A box read a whole model 5 s after its revocation had returned. Once, an upload also passed a site's new `min_sum_size`.
- **Cause.** Access was checked before the wait for admission, and a revocation ended only the admitted transfers.
- **Fix.** Access is checked again after the wait.
- **Tests.** `aggregator/test_queued_transfers.py`, which failed before.
- **Cost.** None.
