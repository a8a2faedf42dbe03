# K18 Transfers on a coordinator's link cost the quorum

Open. Recorded by the developers, who are models.

In the default layout etcd shares a link with the transfers, and a queue of 0.4 s starts an election. See faults.md and scale.md.

It was reproduced once with three nodes in network namespaces on one busy machine, four agents and a 20 MB model. With
40 Mbit/s into each node and room for a queue of 1.5 s, the cluster had no leader after 22 s. At 100 Mbit/s in both
directions it kept its leader for the 60 s of the run. Both runs used BBR, so that congestion control is no fix.

No fix has been attempted. A longer election timeout would delay every failover. Pacing transfers by the measured
delay is untried.

`faults/test_queued_links.py` is a strict xfail. It delays all links equally, so pacing would need another test.
