# 7.168 A hung mount stopped the agent at a policy change, or through a trainer's directory

- **Found by:** a tester of clients, a model.
- **Symptom:** While a dataset's mount hung, any edit of the policy took the box offline, also the removal of that dataset. So did a hung directory of one installed trainer.
- **Cause:** The comparison of two policies resolved every dataset's path, and the pool read trainers' file signatures, on the event loop. The one thread that plans sandboxes also stayed blocked after the dataset was removed.
- **Fix:** Those calls run in threads. Only added datasets are resolved, and after 2 s without an answer every bundle lease is stopped. A policy with other paths gets a new planning thread.
- **Test:** `tests/agent/test_hung_mounts.py`.
