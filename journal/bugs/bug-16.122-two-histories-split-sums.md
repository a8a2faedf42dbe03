# 16.122 Two ranges of lease sequences in one cell made a gateway send every update alone

- **Found by:** a tester, a model, by reading the fix of [16.94](bug-16.94-gateway-state-after-restore.md), and then on real processes. No release has it.
- **Symptom:** Release 0.5.0 restored two cells, a site moved, and two more of its boxes enrolled. Its gateway then sent 15 sums for four versions, in both of two runs. Before that fix it sent 4. The nodes' workers have the same rule.
- **Cause:** A worker took each change of the history in its tickets' lease IDs for a restore, and forgot the updates that it expected. But 0.5.0 drew a history for each cell, and a moved box keeps its sequences, so two can stay in use.
- **Fix:** Only the first ticket of a restored history counts as a restore. The same run sent 4 sums.
- **Test:** `tests/gateway/test_retained_state.py::test_sum_waits_for_the_leases_of_two_histories_that_are_both_in_use`.
- **Cost:** A transfer that starts after a restore with an earlier ticket is expected until its box's next lease of that version, or its deadline.
