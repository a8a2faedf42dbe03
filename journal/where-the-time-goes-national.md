# Where the time goes in `national`

**The question for separate machines:** at 9,500 updates a second, which of the root's leader, the cells' leaders, their followers, etcd and the workers takes the cores, and what do a lease and a round wait for,
in the steady state, in the reconnection, in the kill, in the cut-off and when all 200 tasks are paused? One machine of 32 cores carries 9,000 real boxes of this workload, and the earlier runs at full size were not profiled.
The smallest cluster is that of [the second attempt](full-size.md#the-second-attempt): three coordinators, 12 aggregators, 18 machines of boxes and a driver, each with 8 cores.
