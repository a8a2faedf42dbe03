# 7.52: three more waits for a disk had no timeout

- **Found by** the design review, by a model, from reading.
- **Symptom.** Not shown on real processes. A gateway's held update, a gateway's sum at a worker, and a received copy
  each waited for as long as the disk.
- **Cause.** As in 4.2.
- **Fix.** They use `DiskThreads`, as does a gateway's model cache.
- **Tests.** `storage/test_stalled_disks.py::test_copy_to_a_stalled_disk_is_refused`, and that file's tests of the
  spool and of `DiskThreads`.
- **Cost.** None beyond that of 4.2.
