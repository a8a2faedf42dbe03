# 9.11: Three central machines collapse after a zone's loss

- **Found by** the review of release 0.5.0, by models.
- **Symptom and cause.** Those of K18 and K19: transfers cost the quorum, and slow receipts add sums.
- **Fix.** Open. [A run on faster links](../where-the-time-goes.md) finished, with no change of the code.
- **Tests.** The strict xfail of K18, in [the index](../open-bugs.md).
