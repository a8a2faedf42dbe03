# 7.165: a gateway with a stalled disk kept its site's leases

Fixed. Both causes concern the exclusion of unhealthy workers, which no release has.

- **Found by** two developers, who are models.
- **Symptom.** With a real gateway's disk stalled, a task with 4 s rounds had 5 versions in 45 s, counted from 20 s after the stall began.
- **Causes.** The leader never excluded the last worker of a pool, although a site's boxes can use the nodes. The first fix changed only
  that, and had no effect on real processes: the filter for a gateway's frames dropped its health, so no gateway was ever excluded.
  Its test failed with that fix reverted, but called the health monitor directly.
- **Fix.** The filter keeps the failure. It still drops slowness, because dividing a job among gateways adds sums (K19). The same run then had 9 versions.
  With two gateways, `min_sum_size = 2` and the busy one stalled, 45 s had no version before the fix and 12 after it. No sum was too small or overlapped another. Updates that the stalled gateway already holds are 7.218.
- **Tests.** `gateway/test_stalled_disk.py` has a real gateway, and failed before the second fix. `leadership/test_exclusion_alternatives.py`.
- **`require_gateway`.** The leader does not know this setting, so such a box also gets leases that name a node. That is harmless: it ignores the
  address and uses its own gateway, as it would without the exclusion. In the run, its updates counted in 3 of the 9 versions and all
  went through the gateway, and it was in every version again once the disk answered.
