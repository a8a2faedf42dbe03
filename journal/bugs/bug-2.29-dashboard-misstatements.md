# 2.29: the dashboard stated things that were not true

Found by the dashboard tester, a model, in a browser. The tests are `tests/api/test_dashboard_accuracy.py` and `test_status_text.py`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An ended task showed held slots. | The legend took the last sample that existed. | The chart draws 0 after the end. |
| A task whose every lease failed was green. | Only the idle time made a stall. | A streak of failures is a stall, unless other boxes still train. |
| Nodes, opened while disconnected, dated old data to the click. | The time was that of the rendering. | It is that of the last status. |
| Deleting a task lowered its tenant's past. | The page summed the existing tasks. | Samples record the tenant, and the coordinator sums them. |
| "Updates sent" counted a merged upload for each task. | Only counts by task were stored. | `SiteUse` counts those that another member also counts. |
| "Running" included suspended leases. | `_describe_box` tested only `running`. | It also tests `suspended`. |
| A merged task mixed its own and its group's slots. | The reason used the job's numbers, and the outlook compared the task's part with the job's limits. | Slots are the task's, and lease counts name the group. |
| Usage's menu was wrong after Back. | A chosen option ignores its `selected` attribute. | The patch sets the menu's value. |
| A selected figure stopped updating. | The patch skipped selected text. | Changed text is always replaced. |
| A deleted task was not marked. | Usage had no mark, and "withdrawn" hid the status. | Both show it. |

**Cost.** Two counters for each task and site, in log format 3. A number that changes loses its selection. Usage by task makes one more request.

**Limit.** Formats 1 and 2 did not store which updates were shared, so the merged uploads from before the upgrade still count once for each task.

**Expected failure.** `test_merged_upload_from_before_the_upgrade_counts_once` counts 2 for 1.
