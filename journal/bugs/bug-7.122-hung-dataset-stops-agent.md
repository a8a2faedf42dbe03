# 7.122 A hung mount of another dataset stopped an agent that ran bundles

- **Found by:** the tester of clients, a model.
- **Symptom:** While `stat` of an unrelated dataset blocked, the box went offline at its next bundle lease.
- **Cause:** The sandbox's plan resolves every dataset's path, and ran on the event loop.
- **Fix:** It runs on one thread of its own. Default threads would be used up by successive leases.
- **Test:** `tests/agent/test_file_faults.py:test_hung_dataset_does_not_block_the_agent`.
- **Left by that fix:** Bundle leases waited until the mount answered, or expired. Reusing the path's last resolution was rejected on paper, because a link changed since then could expose a dataset.
- **Second review, on paper only:** Skipping the resolution of a path that is itself a mount point would be safe, but leaves every path below one, where the file server can replace a directory with a link. An agent that starts during the hang has no last resolution either. Nothing was changed, because a stall is better than an exposed dataset.
- **Second fix:** `PathResolver` reads each component of a dataset's path anew, and only a component whose read has hung for 2 s keeps its last answer. So a local link that the site changes during the hang counts at once, which was the objection above. The dataset's check refreshes the answers every 2 s until the hang, and during it no process of the box can follow the hung component to a newer target. A change of the mounts above it, such as a lazy unmount, makes it be read again. Each dataset's sandboxes are planned on their own thread, so a lease of the hung dataset blocks no other.
- **Tests:** `test_bundle_trains_while_another_dataset_hangs`, which was a strict xfail, and `tests/agent/test_path_resolver.py`. The tests of the hang now block the system calls instead of `realpath`, and those that need a blocked lease hang its own dataset or one inside it.
- **Real run:** With an unanswered FUSE mount over another dataset, a bundle published 3 versions in 4 s, and none in 40 s before the fix.
- **Limit:** A component that has never answered could lead anywhere, so bundles wait for it. They also wait for a hung mount inside a directory that they may read, which is still a strict xfail, and for `hidden_paths`, which no check refreshes.
- **Cost:** Each sandboxed lease starts a thread, and reads the mount table once for each dataset. The first lease of a hang can wait 2.5 s.
