# 2.2: merged members were weighted by a box's largest sample count

- **Found by** the agent tester, a model.
- **Symptom.** A head of 0.0 for 0.98, and an accuracy of 0.500 for 0.892.
- **Cause.** An upload and an evaluation had one sample count, the maximum over the members, and a sum one factor.
- **Fix.** They carry `member_sample_counts`. A worker or gateway multiplies each head by the member's own weight,
  and the aggregation divides it by the member's own total. Metrics, `max_sample_count`, `min_updates` and
  manifests are per member too. A member without samples is left out of the box's mean trunk. A result from a
  worker that ignores `head_rules` is discarded.
- **Tests.** `gateway/test_merged_arithmetic.py`, which compares merged and separate tasks with and without a
  gateway; `core/test_members.py::test_head_keeps_its_weights_in_the_round_that_a_split_passes_on` and
  `core/test_members.py::test_box_without_samples_of_a_member_does_not_count_for_its_minimum`.
- **Cost.** New optional protocol fields, and a manifest per member when weights differ. A member that too few
  boxes have samples of delays its job until a split. An agent or gateway of an earlier release still gives every
  member one count.
- **Rejected.** Scaling the head's delta on the box needs no change in the sums, but cannot represent an integer
  delta. Head patterns in the ticket would make its size unbounded, so workers find heads by the `task/` prefix,
  and the composed model lists any trunk tensor that has such a prefix.
- **Without the fix.** The arithmetic test fails in all three modes if the worker ignores the counts, or the agent omits
  them from an upload or an evaluation. The two core tests fail without a head's own total and a member's own minimum.
  The arithmetic test passed when a gateway saved a held update without the counts; the added
  `gateway/test_rules.py::test_update_is_saved_for_a_restart_with_its_members_sample_counts` then fails.
