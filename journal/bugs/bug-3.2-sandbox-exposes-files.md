# 3.2 A sandboxed bundle read files that the site did not offer

- **Found by:** the agent tester, a model.
- **Symptom:** It read the agent's working directory through an empty `PYTHONPATH` entry, and a
  hidden file after its replacement.
- **Cause:** Every entry of `sys.path` was mounted whole. A hidden path was covered by a mount,
  which Linux detaches when the host renames a file over it. A missing path had no cover.
- **Fix:** Relative `PYTHONPATH` entries are dropped, and other added directories show only their
  modules and packages. `agent/site/mounts.py` rebuilds each visible directory above a hidden path
  from its other entries. bubblewrap takes 9,000 arguments, so past 1,000 entries an overlay masks
  the names instead. Checking the files after the lease was rejected: the bundle could keep the
  content in its state directory. Rotated egress logs are hidden too.
- **Test:** `tests/agent/test_sandbox.py`.
- **Cost:** Large directories with hidden paths need bubblewrap 0.11, or the lease fails. Namespace
  packages on `PYTHONPATH` that no installer recorded need `read_paths`.
  A file added to a rebuilt directory appears at the
  next lease.
  Without root, a sandbox started in 3.7 s with 990 rebuilt entries, and in 0.09 s with an overlay of
  20,000 (one run each).
