# 7.37: after an interrupted `cluster remove`, one restart ended the quorum

- **Found by** the tester of the operator's tools, a model.
- **Showed** when the command lost its link between two etcd requests. The restart of one of the three remaining
  coordinators then ended the quorum, and it did not return.
- **Cause, fix and test** are those of [7.33](bug-7.33-interrupted-removal.md). The tester's case now passes (2 of 2).
- **Cost.** A restart in the 10 s before a supervisor finishes the removal still causes a cold start.
