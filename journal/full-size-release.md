# The last runs at full size: three coordinators, a lost zone and power losses

**The questions for separate machines.** Three coordinators and `consortium` have not run at full size since [the earlier runs](full-size-after.md), and many fixes have changed grants, gateways and storage since.
Does the round's last code keep every promise in `national` on three coordinators through its faults, in `consortium` through a zone's loss on links of 2 Gbit/s, and through power losses?
Did the fix of [16.101](bugs/bug-16.101-request-waits-for-handshake.md) bring their lags of 10.5 and 11.5 s under 10 s, and do the etcd elections of [9.11](bugs/bug-9.11-collapse-after-zone-loss.md) and [9.12](bugs/bug-9.12-quorum-lost-with-300000-boxes.md) recur, now that etcd's metrics are recorded?
One machine carries neither fleet, has no link to fill, and cannot drop unsynced writes. The clusters are those of the earlier runs: 34, 18 and 8 machines, with 396 cores in all.
