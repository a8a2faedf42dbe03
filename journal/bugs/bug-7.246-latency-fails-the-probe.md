# 7.246: latency failed the probe of a recovered node

Fixed. No release has it: it came with the second fix of 7.92.

- **Found by** the tester of that fix, a model, from reading. The next tester, a model, reproduced it on real processes.
- **Symptom.** A node with an overdue 100 MB sum was still excluded 100 s after its link had recovered to 38 Mbit/s, four times the rate
  that it needed. Each fsync of a blob took 2.4 s.
- **Cause.** A probe had at most 8 MB, so its timeout shrank as the model grew: 6.4 s for 100 MB, and 4.2 s for 1 GB.
- **Fix.** A probe has the bytes that the needed rate moves in 15 s, which is under 30 MB. The node then returned after 32 s. Each is one run.
  A probe also occupies a slow link for 15 s, where that of a 6 MB blob took 33 s.
- **Rejected.** A fixed allowance of 3 s would let a 10 Mbit/s link pass for 1 GB blobs, which would then be overdue again.
- **Test.** `test_probe_needs_the_overdue_rate_for_long_enough_to_hide_latency` in `storage/test_slow_senders.py`, which failed first.
- **Follow-up.** A new tester, a model, only read it, and found nothing.
  Another repeated the real case with fsyncs of 1.2 s. The node returned after 31 s.
