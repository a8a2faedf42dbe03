# 7.78: an outlier's scalars entered the training metrics

- **Found by** a developer, a model, by reading the code.
- **Symptom.** With losses of 1 and 3, an outlier with 1e9 samples and a loss of 500 made the version's loss 499.99999.
- **Cause.** Scalars entered the means at the commit, before the verdict on their update.
- **Fix.** A held sum keeps its scalars, which enter on its admission. Its site's means still include it, so that the fault stays visible. So did the non-finite counts, until 7.205.
- **Tests.** `core/test_metric_sources.py::test_training_metrics_omit_an_outlier`.
- **Cost.** One field of `HeldSum` in log format 3.
