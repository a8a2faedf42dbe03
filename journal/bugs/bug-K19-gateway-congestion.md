# K19 Congestion between gateways and the centre delays versions

Recorded by the developers, who are models. It broke no promise: none bounds a version's delay, that run kept the share,
and the documents say what a link that is too slow does.

Sum traffic rose in the middle of the full-size run, and versions were up to 17 s late. See gateway-delivery.md.

The suspected feedback existed in the router. Slow receipts fill the spools, a job then uses further gateways, and each sends its own sums. We gave the
production `WorkerPools` random leases of the consortium's 14 sizes for 12 gateways of 21 GB, and added the sizes of the sums that 1,000 leases
need. The figures are GB, as means of two seeds. No real processes ran.

| Spools in use | 50% | 70% | 80% | 90% | 97% |
| --- | --- | --- | --- | --- | --- |
| A job leaves a gateway at 80% of its spool, as now | 1.6 | 2.1 | 2.1 | 2.2 | 3.3 |
| It leaves only a full one | 1.6 | 1.6 | 1.8 | 2.1 | 3.2 |

The second rule alone hardly helps near full spools, where that run was. A full site also sent its leases to the centre, which was the slow part.

- **Fix,** by the sums developer, a model. The leader times each gateway's sums from their reservation. While one is overdue, a job uses only the site's workers that already have its leases,
  and waits when those are full. A full site withholds leases too. See [sums-by-bytes.md](../sums-by-bytes.md).
- **Test.** `test_slow_receipts_add_no_sums_to_a_congested_link` in `leadership/test_gateway_congestion.py`. It replaces the strict xfail of that name, whose mock leases had no receipts and no times: it
  could not tell 200 held updates from 200 running leases, which must spread. The new one drives a whole leader, has that case as its control, and fails without the fix.
- **Cost.** A site whose spools are too small now trains less, where it used the centre before.
