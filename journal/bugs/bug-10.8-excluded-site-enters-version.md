# 10.8: A site that a change excluded from a version was in it

- **Found by** the study tester, a model.
- **Symptom.** `sites=["!mercy"] --from-version 1` succeeded, and version 1 had that site's update.
- **Cause.** Each rule had its own list of keys, and `sites` was in none. A round that opened during an aggregation also accepted the site until the change applied.
- **Fix.** `protocol/key_effects.py` classifies every key, and a test fails for one that it omits. The open round's updates from excluded sites make the change a conflict, or a warning
  without a version. A commit checks the sites of a pending change. Both wait for cluster version 5.
- **Tests.** The first three of `core/test_key_effects.py`, which failed before.
- **Cost.** With cells, any change of `sites` for the open round is a conflict unless the task is idle, as a change of `config` is.
