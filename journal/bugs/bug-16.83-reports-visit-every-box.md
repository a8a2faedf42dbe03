# 16.83 A cell's report visited every box of a family, and every lease of a job

- **Found by:** the tester of the cells' quotas, a model, by timing the production leader in one process. It was a regression of the fixes of 13.2 and 13.4, and in no release. It was not timed on separate processes.
- **Symptom:** With 1,500 boxes in a cell, a merged job's report took 240 to 615 µs instead of 13 to 28. Any job's report took a further 8 ns for each lease. A job with `target_updates` or an overdue round is reported in every scan, which can be every 0.5 ms.
- **Cause:** Each report counted the boxes with samples again. And `keys() - leases` iterates over `leases`, also if there is no key.
- **Fix:** The boxes are counted at an interval of 50 µs for each box of all merged jobs, at most 10 s, and for each new revision. In between, the boxes that have joined the round are subtracted, so that none counts twice. The waiting evaluations come from an intersection, which visits the smaller side. The same reports now take 19 to 38 µs, as the mean of 50 with one count.
- **Test:** `cells/test_reports.py::test_report_does_not_visit_every_lease`, and the two after it.
- **Cost:** Another cell learns up to that interval later that a box has samples, or has gone offline. Meanwhile it may refuse an update with an empty member, whose box trains again.
