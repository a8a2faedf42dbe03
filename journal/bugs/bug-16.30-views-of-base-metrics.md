# 16.30: Four views misplaced or omitted an NVFlare script's training metrics

- **Found by** a tester of the fixes, a model.
- **Symptom.** `lomara try` and `task sites` showed the loss of version 1 for version 2. The dashboard and `model list` showed nothing for the latest round.
- **Cause.** Only the versions' own metrics and `task status` had been adapted to scalars that measure the base version.
- **Fix.** A trial and a site's mean name the measured version. The dashboard and `model list` show `base_metrics`, labelled as such.
- **Tests.** `cli/test_try.py::test_base_scalars_count_for_the_received_version`, `core/test_base_metrics.py::test_sites_mean_names_the_version_that_it_measured` and `api/test_diverged_tasks.py::test_dashboard_shows_the_means_of_the_latest_versions_base`, which failed before.
- **Cost.** A site's mean omits those of the round's updates that have an older base than its newest.
