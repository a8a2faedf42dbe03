# 7.75 A merged member without samples stopped the other members

- **Found by:** the tester of sums, a model. The fix of 2.2 introduced it, and no release has it.
- **Symptom:** No box had samples of one member. Another tenant's member stayed at version 0, and its status asked for a manual split.
- **Cause:** A merged round needs every member's own minimum, and the automatic split needs four published rounds.
- **Fix:** `core/jobs/splits.py:plan_member_split` splits such members off once the job counts as stalled, no lease runs and no uploaded update can fill the minimum. The others keep measuring affinity.
- **Test:** `tests/core/test_members.py:test_member_without_samples_leaves_a_stalled_job`.
- **Cost:** The others wait for `(max_staleness + 2) * round_seconds` once. A member whose boxes are absent for that long trains apart from then on.
- **Reverted,** by a reviewer, a model: without `plan_member_split`, three cases fail. Without the leader's call of it none did, so `test_leader_splits_off_the_member_without_samples` was added, which does.
