# 15.8: The download of a dropped version shows no message

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Download a version that retention has just dropped. Compare names of 63 characters. Open a used login link.
- **Expected.** A message; distinct names; a page.
- **Symptom.** Nothing; cut names; raw JSON.
- **Fix.** None has been tried. It is open.
- **Tests.** `api/test_dashboard_open_bugs.py::test_download_of_a_dropped_version_shows_a_message`, as a strict xfail.
