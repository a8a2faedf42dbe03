# 2.10: A sum was judged by its smallest update

- **Found by** the agent tester, a model.
- **Symptom.** Behind a gateway, a correct large hospital lost its weight beside a faulty box, or a faulty box got its full weight.
- **Cause.** Norms within 30-fold shared a sum, and a limit can lie between any two norms. No stateless partition avoids that.
- **Fix.** The leader judges every member. If all are within 30 times the median witness, the sum is admitted for good.
  Otherwise it is refused, and `SumVerdict.separated` names the members to store alone. Only a report with `is_divisible`
  is refused, because a released worker would send the same sum for ever. Any other sum is judged by its largest term.
- **Tests.** `test_each_update_of_a_sum_gets_its_own_verdict`, `gateway/test_equivalence.py`.
- **Cost.** A sum with a doubtful member is stored twice, and that member once more. Its receipts wait for that.
- **Failed attempt.** The first form divided every sum of a task's first two boxes, as `gateway/test_held_updates.py` showed.
  Such a pair now stays together if it is within 4-fold, and shares its verdict. Admitting it at once would let two diverged boxes in.
- **Open.** With `min_sum_size` above 1, two sums that differ in one member would reveal it, so the sum keeps one verdict:
  `test_outlier_in_a_pooled_sum_gets_its_own_verdict` is a strict xfail.
- **Expected failure.** `test_first_two_boxes_of_a_task_get_their_own_verdicts`: in one sum, the correct box of the pair
  is an outlier too.
