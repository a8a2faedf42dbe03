# 2.9: An outlier returned through error feedback

- **Found by** the agent tester, a model.
- **Symptom.** With `int8` or `bfloat16`, the rounding error of a discounted update entered later versions. With
  `max_update_norm`, it got every later update of the box rejected.
- **Cause.** The agent keeps the residual of every acknowledged update, and the verdict comes after the receipt.
- **Fix.** The job lists the boxes whose last update is an outlier, and their grants carry `discard_residual` until the next receipt.
- **Tests.** `test_grants_discard_the_residual_of_an_outlier_until_the_next_receipt`;
  `test_rounding_error_of_an_outlier_enters_no_later_version` on real agents.
- **Cost.** One field in a grant. Released agents and gateways ignore it.
- **Rejected on paper.** Dropping a residual that is large against the next delta also drops a correct one after a fall in the
  learning rate. Changing the grant's `members` would reach released agents, but leave a residual file behind for each outlier.
- **Since the rule was replaced**, [other tests](../replaced-scripts.md) cover this case.
