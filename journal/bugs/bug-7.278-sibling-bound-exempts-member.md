# 7.278 A sibling's `max_update_norm` switched off a member's outlier comparison

- **Found by:** the follow-up tester of the core, a model, from the core tester's lead on that key.
- **Symptom:** One member set `max_update_norm = 1e9`, and the other none. One of 7 boxes sent updates 10⁶ times too large. The second member's version 6 had weights of 593,000, against 2.9 without the sibling's bound.
- **Cause:** A merged job has its members' smallest bound, and any update within the job's bound was exempt from the comparison.
- **Fix:** In format 3, a norm is exempt only if every member has a bound. The real run then gave 2.6.
- **Test:** `test_max_update_norm_of_one_merged_member_does_not_exempt_another` in `tests/core/test_outliers.py`.
- **Cost:** A member that set the key to admit correct outliers needs its siblings to set it too.
- **Not changed:** The bound covers the trunk and all heads together. On a real cluster, three members that each published alone with 5.7 had every update rejected when merged, and status showed the errors. A bound for each member needs its norm from workers and gateways. `docs/merging.md` now states the rule.
- **Follow-up (a new tester, a model):** With five real agents, one box's updates were 10⁶ times too large, from the start or from version 2. The member without a bound reached 5.0 at version 5, whether its sibling set no bound, one or both.
