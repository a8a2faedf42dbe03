# 16.112 An agent of 0.1.0's first or second release empties `state_directory` when it evaluates an earlier version

Not fixed in code. The changelog has the upgrade step that 0.5.0 lacked.

- **Found by:** the operations tester, a model, on real processes, in an upgrade through all releases.
- **Symptom:** A trainer's state was deleted 12 times in 70 s, without an error, whenever its evaluation outlasted a round or failed once. That agent was of `d384105`, which the changelog calls the second release. Its rule dates from before the first. Agents of `92ef98a`, the third, and later ones kept theirs.
- **Cause:** That agent takes a lower base version for a new task of the same name. Since 0.5.0 the leader leases the evaluations of earlier versions, so that `best` is right.
- **Why no fix:** The deletion is in the released agent. The leader could lease it only the latest version, but its `hello` is also that of a minimal client of the protocol, which is owed those leases. Withholding them from all such boxes would bring back the wrong `best` of 11.1. A false base version in the grant would mislead their trainers. That was not built.
- **Attempt:** A prototype leased a box without `features` only the latest version. 104 of the 151 quick tests of evaluations and `best` then failed, among them the comparison with the reference, since their boxes are such minimal clients. It did not also stop the root from awaiting those results.
- **Test:** `core/test_evaluation_record.py::test_box_without_features_is_leased_no_version_below_one_that_it_trained` is a strict xfail for the leader's trigger. It does not run that release's agent.
