# Compressed updates and cells on separate machines

[scale.md](scale.md) and [headroom.md](headroom.md) have the earlier runs, with `native` updates and one leader.

## `consortium` with `quantized`

On four shared cores, 480 boxes with their true sizes and two gateways kept every promise for 620 s, with a share of 0.964, a useful share of 0.931 and a publish lag
of at most 7.0 s. The centre took 6.6 MB/s and its workers 40 ms of CPU an update, fixed costs included. The shared disk stalled etcd, and cost three elections.

**The question for separate machines:** 25 times that is 165 MB/s and up to 15 cores, before copies. Can three machines with their own links and disks, 30 ms from
the sites, carry it, and can two after the loss of a zone? Loopback has no link to fill, and one machine cannot lose a third of its disks and network.
The smallest cluster has those three, a driver, and six machines for the 40 sites.
