# 11.19: `lomara datasets` said that every box runs bundles

- **Found by** the clients tester, a model.
- **Symptom.** It listed 3 of 3 boxes when 1 did.
- **Cause.** One box stood for its class, and a class has the approved bundles, not the declaration.
- **Fix.** The table of boxes has that declaration as a column, which is a part of the key.
- **Tests.** `api/test_datasets.py`, which failed before.
- **Cost.** None.
