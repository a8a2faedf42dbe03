# 7.244: a gateway kept sending its sums to an excluded node

Fixed.

- **Found by** the tester of the fixes of 7.92 and 7.164, a model, on real processes.
- **Symptom.** The node that got a gateway's 1 MB sums sent its copies at 100 kbit/s. A task with 10 s rounds had 3 versions in the 62 s after
  that node's first exclusion, and one sum took 33 s.
- **Cause.** A gateway ordered the workers by their rank for the job, and ignored the exclusions.
- **Fix.** It tries excluded nodes last, for sums and for models. The same run had 7 versions, and every lease counted. Each is one run.
- **Test.** `test_transfers_try_an_excluded_node_last` in `gateway/test_overload.py`, which failed first.
- **Follow-up.** A new tester, a model, only read it. A gateway's directory has the exclusions, and it still tries every node.
  Another, on real processes, saw a version of 8 MB every 6 s from the exclusion on, and no lease error.
