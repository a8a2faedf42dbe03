# 16.3: Flower's mods clipped and noised frozen and local tensors

- **Found by** the clients tester, a model.
- **Symptom.** With `LocalDpMod`, a box's local tensor had a mean squared error of 1.45 instead of 0, and every lease with frozen tensors failed.
- **Cause.** The mods got the whole reply. In Flower, such tensors are in no message.
- **Fix.** An innermost mod sets those tensors of the reply to their received values, so they add nothing to the norm. The app's own values are restored after the last mod. Removing them from the message instead would break a mod that reads them.
- **Tests.** Those of noise and clipping in `agent/test_flower_tensors.py`, which failed before.
- **Cost.** The connector reads an app's mods from Flower's closures, which these tests check for the pinned release. The mods still spend time on the frozen tensors.
