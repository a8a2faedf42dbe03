# 16.74 A fork from before a change of the optimizer was refused with the wrong cause

- **Found by:** the clients tester, a model.
- **Symptom:** After a change from FedAvg to FedAdam, a fork of an earlier version was refused as "merged, recovered or made by an earlier release". After the opposite change, a FedAdam fork of a version without its state silently started at zero.
- **Cause:** The fork's optimizer was compared with the parent's present one, and not with the one that trained the version.
- **Fix:** From cluster version 5 it is compared with that one, so the first fork starts at zero and the second is refused. Where that optimizer is not recorded, the error also names this cause.
- **Test:** The two tests of forks at the end of `tests/core/test_key_effects.py`.
- **Cost:** None.
