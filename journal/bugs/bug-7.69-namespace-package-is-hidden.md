# 7.69 Installed namespace packages on PYTHONPATH are hidden from bundles

- **Found by:** the tester of the agent's fixes, a model. A regression; `92ef98a` does not have it.
- **Symptom:** A bundle failed with `ModuleNotFoundError` for a namespace package laid out as `pip install --target`
  does. protobuf is such a package.
- **Cause:** The fix of 3.2 showed only directories with an `__init__.py`.
- **Fix:** Modules and shared libraries that a `RECORD` file lists are visible too, by their first two path components.
- **Test:** `tests/agent/test_sandbox.py::test_installed_namespace_package_is_visible`, which failed before the fix.
- **Cost:** The records are read for each lease.
