# 16.112 An agent of 0.1.0's first or second release empties `state_directory` when it evaluates an earlier version

Not fixed in code. The changelog has the upgrade step that 0.5.0 lacked.

- **Found by:** the operations tester, a model, on real processes, in an upgrade through all releases.
- **Symptom:** A trainer's state was deleted 12 times in 70 s, without an error, whenever its evaluation outlasted a round or failed once. That agent was of `d384105`, which the changelog calls the second release. Its rule dates from before the first. Agents of `92ef98a`, the third, and later ones kept theirs.
- **Cause:** That agent takes a lower base version for a new task of the same name. Since 0.5.0 the leader leases the evaluations of earlier versions, so that `best` is right.
- **Why no fix:** The deletion is in the released agent. The leader could lease it only the latest version, but its `hello` is also that of a minimal client of the protocol, which is owed those leases. Withholding them from all such boxes would bring back the wrong `best` of 11.1. A false base version in the grant would mislead their trainers. Neither was built.
- **Test:** None, because it needs that release's agent.
