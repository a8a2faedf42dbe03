# 16.60 An exception after `send` discarded an NVFlare script's result

- **Found by:** the clients tester, a model.
- **Symptom:** A Lightning script that passes loaders to `validate` and `fit` failed every evaluation. NVFlare's callback sends the metrics, and then needs a training loader, which a new process lacks.
- **Cause:** `serve_request` replaced the sent result with the failure.
- **Fix:** The result stands, as it did after a crash, and the box's log has the traceback. In NVFlare 2.9.0, an external process's `send` returns only once the result is accepted. Its in-process mode instead aborts the task if it sees the exception first.
- **Test:** `tests/agent/test_nvflare_runner.py::test_sent_result_outlasts_a_later_error_which_is_logged`. It replaces a case that expected `SystemExit` after `send` to fail the lease. That case now exits before `send`.
- **Cost:** A failure to save state after `send` is not counted in `task status`.
