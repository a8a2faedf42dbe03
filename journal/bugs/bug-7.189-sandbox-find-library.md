# 7.189 A sandboxed bundle could not find a system library by name

- **Found by:** a tester of clients, a model.
- **Symptom:** `ctypes.util.find_library` returned `None` without a compiler on `PATH`.
- **Cause:** It runs `/sbin/ldconfig`, which the sandbox hid.
- **Fix:** That program is visible.
- **Test:** `tests/agent/test_sandbox.py:test_system_library_is_found_by_name`.
