# 16.69 A gateway that restarted with `min_sum_size` summed undithered updates

- **Found by:** the clients tester, a model.
- **Symptom:** A held bfloat16 update and that of a running lease left in one sum, which gave 98.9% of one box's values.
- **Cause:** The gateway tested only a lease's encoding.
- **Fix:** It tests [the values](../sum-confirmation.md#dither-by-value) of each update, restored or new, against the base model. In the tester's script both boxes train again, and their sum gives 12.7%, with 13.5% in its control.
  A lease also follows its own gateway's `min_sum_size` if that is below the site's. Otherwise a gateway with 2 beside one with 8 would reject every update.
- **Test:** `tests/gateway/test_rounded_sums.py::test_gateway_checks_the_dither_of_an_update`, and the test before it.
- **Cost:** The gateway reads each update once more. The leases that run when the rule begins are trained again, unless their values are exact. That includes those of [7.232](bug-7.232-first-gateway-and-running-leases.md), which are now rejected at their upload.
