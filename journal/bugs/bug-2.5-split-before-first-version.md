# 2.5: a split before version 1 applied the merged trunk's delta to another trunk

- **Found by** the tasks tester, a model.
- **Symptom.** A member whose initial trunk differed from the first member's published its own trunk plus deltas
  that were trained on the other.
- **Cause.** `_create_child` started from the member's latest version, and version 0 is the submitted file.
- **Fix.** A group that inherits leases or updates before version 1 keeps the model with the trained trunk as
  `Job.trunk_id`, also through further splits and that task's deletion, and is composed from it.
- **Tests.** `core/test_members.py::test_groups_continue_from_the_merged_trunk_before_version_1`.
- **Cost.** One composition for such a group. A split that an earlier release made is not corrected.
- **Without the fix.** Both cases fail if no group keeps `trunk_id`: the group is not composed.
