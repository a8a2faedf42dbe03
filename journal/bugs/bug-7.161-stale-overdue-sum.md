# 7.161: an old overdue sum turned off the fix of 7.92

Fixed. No release has it.

- **Found by** a tester, a model, from reading. It was reproduced with a leader without sockets, not on real processes.
- **Symptom.** An hour after every node had had an overdue sum, a newly slow node was still told that no other was faster, so it
  would keep its updates.
- **Cause.** Only a worker that stored as large a sum in time cleared its own flag. A worker that got no such sum never did.
- **Fix.** A worker reports the overdue sizes only while it is slow. The leader keeps the nodes for each size, so other sizes
  are unaffected, and forgets them once any healthy node stores a sum of that size. An expiry time was rejected: if every
  link is slow and a sum takes longer than that, its updates would move forever.
- **Test.** `leadership/test_exclusion_alternatives.py`.
- **Follow-up tester, a model:** On real nodes, each sent its copies at 130 kB/s in turn, and then the first again. Six 6 s rounds took 75, 68, 37 and 69 s. The third node apparently had no overdue sum, so the exact trigger was not reached.
