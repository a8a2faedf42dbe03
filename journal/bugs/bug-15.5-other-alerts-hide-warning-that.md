# 15.5: Other alerts hide the warning that a page is outdated

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Kill two of three nodes, in a window of 1280 by 800.
- **Expected.** Old data is marked.
- **Symptom.** The mark is scrolled out of view, above "Healthy nodes 3 / 3" and "Under-replicated blobs 0".
- **Fix.** None has been tried. It is open.
- **Tests.** `api/test_dashboard_open_bugs.py::test_outdated_page_has_a_visible_warning_without_a_quorum`, as a strict xfail.
