# K13 and K14 The share under a saturated leader or overloaded workers (open, not rerun)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** 0.822 with 120,000 boxes after a mass reconnection (K13). Under overload the least share was 0.58 to 0.93 of the median, and near capacity the worst share was 0.83 (K14).
- **Cause:** not established. See [headroom](headroom.md) and [credits](credits.md).
- **Fix:** none was attempted. Both depend on real CPU saturation: K13 ran on 68 machines, and `benchmarks/peak-matrix.sh` needs 32 idle cores. Seven busy cores were available.
- **Test:** none shows them. In `tests/leadership/test_credits.py` the simulated shortage keeps the least share over 0.8 of the median.

Next: run `benchmarks/peak.py` with `--load-factor 5.6` on an idle machine, and compare each job's leases with its limit in `CreditAllocator`.
