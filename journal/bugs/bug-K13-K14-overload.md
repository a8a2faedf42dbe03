# K13 and K14 The share under a saturated leader or overloaded workers (K14 fixed in simulation, K13 by cells)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** 0.822 with 120,000 boxes after a mass reconnection (K13). Under overload the least share was 0.58 to 0.93 of the median, and near capacity the worst share was 0.83 (K14).
- **Cause of K14 in simulation:** some jobs take a burst of leases before the first limits exist. `CreditAllocator` then lowered their limits by up to half until their windows had the median share. The windows that began after the burst contained only that repayment. The cause of K13 is not established. See [headroom](../headroom.md) and [credits](../credits.md).
- **Fix:** a surplus lowers no limit. That alone left the worst synchronous task of `hard-synchronous` with 0.90 of the median in place of 0.92, so the exponent of the upward correction rose from 3 to 6, which gives 0.94.
- **Test:** `test_tenfold_overload_is_divided_equally` in `tests/leadership/test_credits.py`. It was a strict xfail with a limit of 0.90, and now passes with 0.95.
- **K13:** one saturated leader still costs the share, which is now a stated limit. With 12 cells, 300,000 boxes kept it through the same reconnection ([full-size.md](../full-size.md)).
- **Cost:** none found. The median shares and the updates a second fell by at most 3%.

| Simulated overload | Least over median share before | After |
| --- | --- | --- |
| `consortium` at fleet scale 0.04, five runs with credits for 0.5 to 3 of 10 leases a second | 0.87 to 0.93 | 0.98 to 0.99 |
| The same, three runs that lack bytes or spool | 0.98 to 0.99 | 0.99 |
| `hard-synchronous` with credits for 0.5, 1 and 3 leases a second | Only the second was run: 0.92 | 0.91, 0.94, 0.88 |

Synchronous tasks lose the rest by their [uneven windows](bug-K2-synchronous-share.md). With the later fixes there, the last row's runs give 0.97, 0.94 and 0.96. A job that hardly uses the scarce resource still gets more than the others, and the documents now agree on that.

The real runs were not repeated, and may have a further cause: K13 ran on 68 machines, and `benchmarks/peak-matrix.sh` needs 32 idle cores. No test shows K13, or the miss near capacity.
Next: run `benchmarks/peak.py` with `--load-factor 5.6` on an idle machine, and compare each job's leases with its limit in `CreditAllocator`.
