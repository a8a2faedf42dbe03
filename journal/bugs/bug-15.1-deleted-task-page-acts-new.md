# 15.1: A deleted task's page acts on a new task of its name

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Open a task. Delete it, and submit the same name. Click Pause or a download before the next refresh.
- **Expected.** A refusal.
- **Symptom.** The new task is paused, and its model is saved as the old row's. The page ignores the task's `id`.
- **Fix.** None has been tried. It is open.
- **Tests.** `api/test_dashboard_open_bugs.py::test_page_of_a_deleted_task_does_not_pause_a_new_task_of_its_name`, as a strict xfail.
