# K19 Congestion between gateways and the centre delays versions

Open. Recorded by the developers, who are models. It breaks no promise: none bounds a version's delay, that run kept the share,
and the documents say what a link that is too slow does.

Sum traffic rose in the middle of the full-size run, and versions were up to 17 s late. See gateway-delivery.md.

The suspected feedback exists in the router. Slow receipts fill the spools, a job then uses further gateways, and each sends its own sums. We gave the
production `WorkerPools` random leases of the consortium's 14 sizes for 12 gateways of 21 GB, and added the sizes of the sums that 1,000 leases
need. The figures are GB, as means of two seeds. No real processes ran.

| Spools in use | 50% | 70% | 80% | 90% | 97% |
| --- | --- | --- | --- | --- | --- |
| A job leaves a gateway at 80% of its spool, as now | 1.6 | 2.1 | 2.1 | 2.2 | 3.3 |
| It leaves only a full one | 1.6 | 1.6 | 1.8 | 2.1 | 3.2 |

The second rule was not kept. It hardly helps near full spools, where that run was, and only a run at full size could show its other effects. What remains is to
withhold leases, which costs the share, or to let one gateway add its siblings' sums, which is a new protocol.

`test_slow_receipts_add_no_sums_to_a_congested_link` in `leadership/test_pools.py` is a strict xfail.
