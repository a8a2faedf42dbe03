# K44 Checker reports that were explained but not proven false (not reproduced)

- **Found by:** the developers of an earlier round, models, in the runs of [scale.md](../scale.md). All precede the first release.
- **How it showed:** 7 receipts just before a due time entered the next version; 3 grants arrived just over 2 s after a partition; and two incomplete histories had receipts without versions or manifest entries without leases.
- **Likely causes:** clock skew between machines, grants without commit times, and lost history lines. Histories now have commit times. The old histories are gone, so their reports cannot be refuted.
- **Attempt:** on one machine there is one clock and no shard is lost. The core tester, a model, recorded eight runs on 3 and 5 coordinators, with about 43,000 receipts and 156 faults. Its own checker, which detected 31 of 31 planted errors, found no lost or repeated update. The independent check's `three`, `operations`, `gateways` and `agents` had no violation at `57e8bee`. These runs are far smaller than the original ones.
- **Fix and test:** none.
