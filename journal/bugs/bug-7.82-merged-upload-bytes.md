# 7.82: a merged job's upload_bytes was too low

- **Found by** a tester, a model, as a lead.
- **Symptom.** Three small members were accounted 1,496 bytes for an update of 1,544.
- **Cause.** The size was added up from the members' own updates, whose headers lack the `task/` prefixes.
- **Fix.** The worker that composes the model reports the size of its update.
- **Tests.** `aggregator/test_composition.py`.
- **Cost.** One optional field in `ComposeJob` and in `JobComposed`. A job that an earlier release composed keeps its estimate.
- **Reverted,** by a reviewer, a model. Both cases fail without the worker's part, and without the state machine's. They passed without the leader's `encoding`, so they now take the leader's own order, and fail without it too.
