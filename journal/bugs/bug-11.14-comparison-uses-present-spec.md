# 11.14: `task compare` and MLflow described a version by a later spec

- **Found by** the study and followups tester, a model.
- **Symptom.** A winning loss stood beside a rate that never trained it, and means of different sites were ranked without a warning.
- **Cause.** Both read the present spec and panel.
- **Fix.** From cluster version 5, an applied change records the patch that reverses it. For an earlier change, or beyond the last 100, the comparison warns and MLflow omits the key.
  The comparison's sites are those of the compared versions' results.
- **Tests.** `core/test_key_effects.py::test_comparison_lists_the_settings_that_trained_each_version`, which failed before.
- **Cost.** Each recorded change is up to twice as large, and the list of results has the changes.
