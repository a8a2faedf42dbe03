# K13 and K14 The share under a saturated leader or overloaded workers (open, not rerun)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** 0.822 with 120,000 boxes after a mass reconnection (K13). Under overload the least share was 0.58 to 0.93 of the median, and near capacity the worst share was 0.83 (K14).
- **Cause:** not established. See [headroom](headroom.md) and [credits](credits.md).
- **Fix:** none was attempted. Both depend on real CPU saturation: K13 ran on 68 machines, and `benchmarks/peak-matrix.sh` needs 32 idle cores. Seven busy cores were available.
- **Test:** `test_tenfold_overload_is_divided_equally` in `tests/leadership/test_credits.py` is a strict xfail. With 10 leases a second offered and credits for 9, 7, 3 and 1, the least simulated share is 0.99, 0.98, 0.90 and 0.87 of the median. The real runs may have another cause. No test shows K13, or the miss near capacity: with credits for 11 and 9 the worst simulated share is 0.97 and 0.92.

Next: run `benchmarks/peak.py` with `--load-factor 5.6` on an idle machine, and compare each job's leases with its limit in `CreditAllocator`.
