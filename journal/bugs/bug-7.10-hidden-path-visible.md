# 7.10 Hidden paths with `..` stayed visible

- **Found by:** the clients and connectors tester, a model.
- **Symptom:** With the policy behind a symbolic link, a bundle read `../data/identifiers`.
- **Cause:** `os.path.abspath` removed `..` without following the link, and the missing result was
  skipped.
- **Fix:** Paths are resolved as the kernel does, and a missing path is hidden too.
- **Test:** `tests/agent/test_sandbox.py`: `test_parent_steps_resolve_as_on_the_host`.
- **Cost:** None.
