# 15.7: A task with too few working boxes looks healthy for a round

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Make 2 of 5 boxes fail, with `min_updates = 5` and rounds of 600 s.
- **Expected.** The list shows that it cannot publish.
- **Symptom.** Green for over 8 minutes. A site whose boxes all fail is "active", and `site boxes` prints "online".
- **Cause.** The stall waited for `round_seconds`, so that one failure would not raise it. The list of sites had no count of failing boxes.
- **Fix.** A task is stalled at once if too few boxes remain without those whose last two leases failed. A site's badge and `site boxes` name failing boxes, from one class, `FailingBoxes`.
- **Tests.** `api/test_listed_health.py::test_task_with_too_few_working_boxes_is_stalled_before_its_round_ends`, `api/test_dashboard_failures.py::test_site_whose_boxes_all_fail_is_not_listed_as_active`. The first was a strict xfail.
- **Cost.** Two fields of the API. The scan of the fleet looks up each box's failures.
