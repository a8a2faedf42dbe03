# 15.7: A task with too few working boxes looks healthy for a round

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Make 2 of 5 boxes fail, with `min_updates = 5` and rounds of 600 s.
- **Expected.** The list shows that it cannot publish.
- **Symptom.** Green for over 8 minutes. A site whose boxes all fail is "active", and `site boxes` prints "online".
- **Fix.** None has been tried. It is open.
- **Tests.** `api/test_listed_health.py::test_task_with_too_few_working_boxes_is_stalled_before_its_round_ends`, as a strict xfail.
