# 15.8: The download of a dropped version shows no message

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Download a version that retention has just dropped. Compare names of 63 characters. Open a used login link.
- **Expected.** A message; distinct names; a page.
- **Symptom.** Nothing; cut names; raw JSON.
- **Cause.** A page cannot see why a link's download fails. The names had no break, and the proxy had only JSON errors.
- **Fix.** The page reads a version before it downloads it, and shows why that fails. Names wrap. The proxy answers a used link, or a missing cookie, with a page.
- **Tests.** `api/test_dashboard_failures.py::test_download_of_a_dropped_version_shows_a_message`, `test_large_value_and_long_names_leave_the_comparison_readable`, `test_used_login_link_shows_a_page`. The first was a strict xfail.
- **Cost.** A version that is dropped between the two requests still fails only in the browser's list of downloads.
