# 11.11: An NVFlare script's metrics counted for the next version

- **Found by** the reports tester, a model.
- **Symptom.** `best` was version 3 with loss 1, where version 2 had loss 0.
- **Cause.** In NVFlare, the metrics beside `params` evaluate the received model. Lomara gave every training scalar to the version that the update entered.
- **Fix.** Such an update has a marker among its scalars, which workers, gateways and cells already carry. A round collects these scalars by base version. Its publication adds them to those versions, and ranks the retained ones again.
- **Rejected.** Moving a round's means back by one version is wrong for stale updates. Dropping the stale ones, as NVFlare does, leaves no metric at all when two boxes take turns.
- **Tests.** `core/test_base_metrics.py` and `learning/test_nvflare_scripts.py::test_training_metrics_count_for_the_received_version`, which failed before.
- **Cost.** It needs cluster version 5 and upgraded agents. A ticket has one more name. The latest version has no training metrics, so the API gained `base_metrics`.
