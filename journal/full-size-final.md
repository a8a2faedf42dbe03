# `national` at full size, after the redesigns of quotas, active jobs and reads

**The question for separate machines.** `national` has not run at full size since the division of quotas between cells, the index of active jobs and the admission of reads were redesigned.
Does it still keep every promise through its faults and the pause of all tasks? And what causes [9.12](bugs/bug-9.12-quorum-lost-with-300000-boxes.md): an etcd election without a fault, publish lags of 10.5 to 18 s against 10 s, and a share of 0.899 on five coordinators?
One machine does not carry 300,000 boxes. The cluster is that of [the earlier run](full-size-after.md#national-on-five-coordinators): 42 machines of 8 cores.

**The question for a second run.** In the first, the last part of a slow round mostly waited for handshakes between workers. Does a request that takes a released connection instead (16.101) bring the lag under 10 s?
The handshakes are slow only on saturated machines with thousands of boxes each, so the run is repeated on the same central machines. Two small runs beside it test the scripts for `consortium` and for power losses.
