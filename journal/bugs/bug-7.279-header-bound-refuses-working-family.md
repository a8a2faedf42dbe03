# 7.279 The bound on a merged header refused families that work (open in part)

- **Found by:** the follow-up tester of the core, a model, in the fix of [7.259](bug-7.259-merged-header-over-limit.md). No release has it.
- **Symptom:** In a test with a lower limit, a family whose headers fit was refused with each optimizer.
- **Cause:** The bound gave every tensor 12-digit offsets, and gave FedAdam moments to statistics and integers, which have none. It also ignored the longer names in FedAvgM's state.
- **Fix:** `ModelInfo` has, by optimizer, the size of the trunk's and the head's own entries. Their sum is a lower bound. For 7.259's family it is 19,441,066 bytes, and the real header has 19,488,888.
- **Test:** `tests/api/test_merged_limits.py`.
- **Open:** The sum omits metadata, and the digits that other members add to an offset. A family that only these take over the limit is accepted. It stalls with that error ([7.280](bug-7.280-stall-names-no-error.md)) until it is split. An exact check needs every member's header at the leader. The test has an expected failure for it.
- **Follow-up (a new tester, a model):** On a real cluster, five families over the lower bound were refused. Two under it were accepted and stalled: with long names, the real header was 1.5% larger than the bound.
