# 10.3: One member's `variance_tensors` scaled another's head twice

- **Found by** the arithmetic tester, a model.
- **Symptom.** A head moved by 0.9 instead of 0.3.
- **Cause.** A grant had the union of the members' patterns, so the box did not divide a parameter by its work. The server used each head's own patterns, and multiplied it.
  The keyframe had the same union.
- **Fix.** Grants and `ComposeJob` have `head_buffer_tensors` where the members differ. A box without the feature `head_statistics` gets no elastic lease of such a job.
- **Tests.** The last two of `core/test_head_rules.py`, which failed before.
- **Cost.** A field and a feature in the box protocol. Earlier agents do not normalize the updates of such a family.
- **Limit.** A trunk tensor that only one member declares is a statistic while they are merged. The updates that a split passes on leave it undivided.
