# 13.3 With cells and max_leases, a finished task evaluated for ever

- **Found by:** the cells tester, a model.
- **Symptom:** `is_evaluating` stayed true without any grant.
- **Cause:** The job was dormant in the root while another cell had its evaluations, and a dormant job gets no part of `max_leases`.
- **Fix:** A job stays active while the record awaits a version. See [the design](../evaluation-record.md).
- **Test:** `tests/cells/test_panels.py:test_finished_task_stays_active_in_the_root_while_another_cell_owes_results`.
- **Cost:** It waits for cluster version 5.
