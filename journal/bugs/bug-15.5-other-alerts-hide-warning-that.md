# 15.5: Other alerts hide the warning that a page is outdated

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Kill two of three nodes, in a window of 1280 by 800.
- **Expected.** Old data is marked.
- **Symptom.** The mark is scrolled out of view, above "Healthy nodes 3 / 3" and "Under-replicated blobs 0".
- **Cause.** The warning was the last of a scrolling list, and appeared only after a request had failed.
- **Fix.** The warning is first and stays in view, and an outdated view is grey. It also appears when a refresh has had no answer for 4 s. Without every cell's leader, the tiles show no counts.
- **Tests.** `api/test_dashboard_failures.py::test_outdated_page_has_a_visible_warning_without_a_quorum`, `test_page_is_marked_while_its_refresh_has_no_answer`, `test_browser_with_a_certificate_sees_a_real_partition_and_acts`. The first was a strict xfail.
- **Cost.** None.
