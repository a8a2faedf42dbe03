# 15.1: A deleted task's page acts on a new task of its name

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Open a task. Delete it, and submit the same name. Click Pause or a download before the next refresh.
- **Expected.** A refusal.
- **Symptom.** The new task is paused, and its model is saved as the old row's. The page ignores the task's `id`.
- **Cause.** Routes named a task only by its name, which can be reused.
- **Fix.** Every route of a task takes `task_id`, and `Call.get_task` refuses another task of that name. The page reads the task before its versions, and adds the ID to its buttons and links.
- **Tests.** `api/test_dashboard_failures.py::test_page_of_a_deleted_task_does_not_pause_a_new_task_of_its_name`. The first was a strict xfail.
- **Cost.** One more round trip for a task's page. A coordinator of 0.5.0 refuses such an action, so during an upgrade a page may need a reload.
