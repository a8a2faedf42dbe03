# 2.10: A sum was judged by its smallest update

- **Found by** the agent tester, a model.
- **Symptom.** Behind a gateway, a correct large hospital lost its weight beside a faulty box, or a faulty box got its full weight.
- **Cause.** Norms within 30-fold shared a sum, and a limit can lie between any two norms. No stateless partition avoids that.
- **Fix.** The leader judges every member. If all are within 30 times the median witness, the sum is admitted for good.
  Otherwise it is refused, and `SumVerdict.separated` names the members to store alone. Only a report with `is_divisible`
  is refused, because a released worker would send the same sum for ever. Any other sum is judged by its largest term.
- **Tests.** `test_each_update_of_a_sum_gets_its_own_verdict`, `gateway/test_equivalence.py`.
- **Cost.** A sum with a doubtful member is stored twice, and that member once more. Its receipts wait for that.
- **Failed attempt.** A task's first two updates stayed in one sum if they were within 4-fold, which saved a division, but they
  shared a verdict. They are now divided like any doubtful sum: `test_first_two_boxes_of_a_task_get_their_own_verdicts`.
- **With `min_sum_size`** no sum can be divided, so the gateway judges each update before it forms one. See 7.94.
- **No fix is possible for the partners of an outlier** if fewer than k are correct. A version with their weight and without the
  outlier's is a function of fewer than k updates, from which their sum follows.
  `test_outlier_in_a_pooled_sum_gets_its_own_verdict` is a strict xfail.
- **No fix is possible for a limit that another site's sum sets.** Norms of (19, 1) and of (10, 10) leave as the same mean. Without
  a gateway, another box's norm of 400 is accepted beside the first pair and is an outlier beside the second. A verdict that was right at
  every norm would reveal the largest norm of the sum. `test_limit_does_not_depend_on_the_pooling_of_another_site` is a strict xfail.
  In 480 seeded runs of a gradually diverging box on the state machine, 27 differed from the run without gateways, each in one version and each with several such sites.
- **Since the rule was replaced**, [other tests](../replaced-scripts.md) cover this case.
