# 10.2: A merged head was scaled by another task's local work

- **Found by** the arithmetic tester, a model.
- **Symptom.** An elastic head moved by 0.277 instead of 0.05.
- **Cause.** `work_scale` was the mean by the trunk's weights. With `min_sum_size` the gateway made the same mistake, since it pooled the work by those weights.
- **Fix.** As in [10.1](bug-10.1-merged-head-learning-rate.md). A gateway also declares each head's own mean, once its tickets say that every node accepts the field.
- **Tests.** `core/test_head_rules.py::test_head_has_the_mean_work_of_its_own_boxes`, and the test of 10.1, which failed before.
- **Cost.** A manifest may have `trunk_work_scale`. A pooled sum has one mean of the work for each head, each of at least `min_sum_size` boxes. Two of them can differ by one box's
  local work, which the leader has itself granted.
- **Rejected on paper.** A gateway that rescales the head inside its sum is exact only for a task with one site.
