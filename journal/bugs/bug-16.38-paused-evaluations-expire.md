# 16.38: Evaluations expired during the leader's own pause

- **Found by** a tester of the fixes, a model.
- **Symptom.** With 20 Mbit/s between the nodes and `round_seconds = 3`, 900 boxes that each answered within 3 s had 925 errors `evaluate.timeout`, and evaluated 1,825 times.
- **Cause.** The fix of [9.2](bug-9.2-evaluation-arrays-depose-leader.md) keeps results at their workers for minutes, and their leases expired meanwhile.
- **Fix.** The leader expires no running evaluation until 10 s after its last pause, or 30 minutes past the deadline. A box still ends its own lease at the deadline. No replicated rule changes. The same run then had no timeout until a leader change after 760 results, and 125 after it. It took 210 s instead of 167, in single runs on a busy machine, each with one leader change.
- **Tests.** `leadership/test_evaluation_reports.py::test_only_an_evaluation_outlasts_its_deadline_while_the_leader_pauses_reports`. It needs the new method, so only the script was seen failing.
- **Cost.** During pauses, a connected box that never releases an evaluation keeps it longer.
- **After a leader change.** Pauses are not logged, and a new leader's first frame ends one, so it expires no evaluation that it inherited for 10 s. A first fix waited 40 s, which after repeated elections delayed a site's move in a seeded cluster. `test_new_leader_keeps_an_evaluation_that_its_predecessor_deferred` was a strict xfail. The script was not run again.
