# 7.384: a refused change of a sole coordinator said "no quorum"

- **Found by** the tester of the operator's tools, a model. A follow-up tester, a model, reproduced it on real processes, also on 92ef98a.
- **Symptom.** `cluster replace` and `cluster remove` of a healthy sole coordinator were rightly refused, but with "no quorum".
- **Cause.** They look for a quorum among the other coordinators, and there were none.
- **Fix.** The error names that cause. In a real run, `replace --workers` succeeded after two coordinators were added, as it advises.
- **Test.** `tests/deployment/test_node_change_checks.py`: `test_refused_change_of_a_sole_coordinator_names_the_cause`, which failed first.
- **Follow-up:** A new tester, a model, got the new error from `replace` and `remove` on a real node. With two of three coordinators killed, `replace` still said "no quorum".
