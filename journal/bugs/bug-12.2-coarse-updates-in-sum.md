# 12.2 A gateway summed updates of 0.27 bit

- **Found by:** the arithmetic tester, a model.
- **Symptom:** A gateway that restarted with `min_sum_size` summed the `quantized` updates of earlier leases, which are so sparse that the sum shows each.
- **Cause:** Only the leader set the least rate, at the grant.
- **Fix:** The gateway rejects an update whose ticket allows under 4 bits, or under 16 for a private task, and passes on no such grant. The box trains again.
- **Test:** `tests/gateway/test_rules.py::test_gateway_refuses_an_update_whose_lease_allows_too_few_bits`.
- **Cost:** The leases that run when a site sets the key are repeated.
