# 16.79 The TensorBoard export hung on a full disk

- **Found by:** a tester of the fixes, a model, on real processes with a limit on file sizes. Release 0.5.0 has it too.
- **Symptom:** `lomara model tensorboard` of 260 versions printed a thread's traceback, and did not end. With few versions it ended with a traceback.
- **Cause:** `SummaryWriter` writes on a thread. Once that has failed, its queue of 10 events fills and blocks the caller. A failure among the last 10 events could also go unnoticed, so that an incomplete file replaced the earlier export.
- **Fix:** The export writes with tensorboardX's synchronous `EventsWriter`.
- **Test:** `client/test_exports.py::test_export_to_a_full_disk_fails_and_keeps_the_earlier_one`.
- **Cost:** None.
