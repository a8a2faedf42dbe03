# 7.7: a merged member's scalar left the box although only another member listed it

- **Found by** the agents tester, a model.
- **Symptom.** A task without `scalars` published `prevalence`.
- **Cause.** The grant, the agent and the state machine used the union of the members' names.
- **Fix.** The grant has `member_scalars`, by which the agent filters. The state machine keeps only a task's own
  names.
- **Tests.** `gateway/test_merged_arithmetic.py`, which reads the box's egress log, and
  `core/test_members.py::test_member_publishes_only_the_scalars_that_it_declares`.
- **Cost.** An agent of an earlier release still sends the union. Its update is accepted, and the extra scalars are
  dropped.
