# 7.162: a held update whose fsync failed stayed at risk

Fixed. No release has it, because none fsyncs held updates. They are not acknowledged.

- **Found by** a tester, a model, from reading. It was reproduced with an `fsync` that fails once, not on a real disk.
- **Symptom.** After one error the update was never fsynced. Neither was the directory for the updates before it.
- **Cause.** `sync_updates` forgot the update before it tried.
- **Fix.** It keeps the update until its files and the directory are durable. Linux marks pages clean after a failed write,
  so a second fsync proves nothing: the retry copies each file and renames the copy, after 1, 2, 4 and more seconds. If the
  pages are gone by then, the copy fails its digest and the box sends the update again.
- **Test.** `gateway/test_power_loss.py`.
- **Real processes.** A gateway's `fsync` failed for 3 s. It rewrote both held updates, restored them after a kill, and each counted once.
- **Cost.** Such an update takes twice its disk space until its receipt.
