# 7.122 A hung mount of another dataset stopped an agent that ran bundles

- **Found by:** the tester of clients, a model.
- **Symptom:** While `stat` of an unrelated dataset blocked, the box went offline at its next bundle lease.
- **Cause:** The sandbox's plan resolves every dataset's path, and ran on the event loop.
- **Fix:** It runs on one thread of its own. Default threads would be used up by successive leases.
- **Test:** `tests/agent/test_file_faults.py:test_hung_dataset_does_not_block_the_agent`.
- **Open:** Bundle leases still wait until the mount answers, or expire. Reusing the path's last resolution was rejected on paper, because a link changed since then could expose a dataset. `test_bundle_trains_while_another_dataset_hangs` is a strict xfail.
- **Second review, on paper only:** Skipping the resolution of a path that is itself a mount point would be safe, but leaves every path below one, where the file server can replace a directory with a link. An agent that starts during the hang has no last resolution either. Nothing was changed, because a stall is better than an exposed dataset.
