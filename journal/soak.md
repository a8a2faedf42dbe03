# An hour without restarts

The [earlier soak](scale.md#soak) restarted every process many times, which hides a leak. `benchmarks/soak.toml` restarts
only one gateway. Its first run, at `b0e563e` on an overloaded machine, had flat disks and descriptors and two faults:

- Memory grew: by quarter hour, the nodes held 1,430, 1,578, 1,673 and 1,731 MB, and the gateways 1,871, 1,917, 1,970 and 2,020.
- One task got a share of 0.877.

A count of Python objects found only bounded caches, and we guessed that they explained the growth. They were a small part of it.

## What grew

Every process of a diagnostic run recorded glibc's `mallinfo2`, Python's block count and its containers' lengths. Each ran
one collection with `DEBUG_SAVEALL`, and we walked the chunks of some heaps. The buffer pools and the mapped files did not grow.

| Cause | Evidence | Change |
| --- | --- | --- |
| A deposed leader's state is a reference cycle. | One collection freed a whole second state, with 1,049 version records. The collector had run at most once in 9 minutes. | The coordinator collects before it loads a state. |
| Tracebacks are cycles too. | 476 raised `503` responses to link probes in one coordinator, and the frames of failed blob copies in a worker | The response is returned. A small process collects once a minute, in 1 to 32 ms. |
| glibc returns only the end of its heap. | `malloc_trim` freed 7 to 9 MB of a coordinator and 2 to 3 MB of a worker. | Every process trims once a minute. With 10,000 holes that takes 61 ms. |
| Go before 1.16 leaves freed pages resident. | 25 MB of a member's 123 MB were `LazyFree`. | `GODEBUG=madvdontneed=1` |
| A worker kept its last 50,000 answers. | A small site's gateway needs over two hours to reach that. | It keeps them for 120 s: about 770 on that gateway. |
| TLS reads fragment the heap. | A gateway's heap grew from 24 to 55 MB in an hour, while its allocated bytes went from 20 to 23 MB. | Reads of exact size, below |

A process with over 500,000 more blocks than at its start skips the periodic collection, whose pause could cost a leader
its term. We did not measure the collection before a load on a large state.

## The fragmentation

We first took the trim for the cure. It only slowed the growth: each hole keeps a resident page or two.
We then suspected OpenSSL's session cache and a leak in each connection, but the counts of live chunks were constant.

The largest holes were all just under 262,192 bytes. uvloop asks for 256 KiB in every TLS read, and the `ssl` module
allocates that and shrinks it to the record's size. A fixed `M_MMAP_THRESHOLD` would also give fresh pages to every piece of a
download, so we did not try it. One run of each variant, with 20 boxes behind one gateway:

| A read allocates | Growth of the gateway's heap from minute 1 to 8 |
| --- | --- |
| 256 KiB, then shrinks it | 3.3 MB |
| 16 KiB, then shrinks it | 2.1 MB, in holes of just under 16 KiB |
| 16 KiB, copies the record and frees it whole (`f23b139`) | 0.3 MB |

A coordinator's heap grew by 2.3 to 2.7 MB in all three. Its version records and snapshots grow in that time.

## The share

The task that missed is owed all of its `max_leases`, and its leases last 0.62 s. It can never make up the time from a
release to the next grant, so its share follows the machine's latency. In one run at `97f0fb9`, while other work came and went:

| From a grant's commit to its start on the box, mean of 40 s | 56 ms | 45 ms | 29 ms | 16 ms | 7 ms |
| --- | --- | --- | --- | --- | --- |
| The used fraction of `max_leases` | 0.858 | 0.875 | 0.914 | 0.946 | 0.970 |

The slowest periods had 22 to 28% of CPU steal. The simulator, whose tick is 0.25 s, gives 0.814, and 0.778 with the fleet to
itself, so the miss is self-limited. Granting before the release would exceed `max_leases`. We changed neither the workload
nor the scheduler for it, and [the scheduling page](../docs/scheduling.md) states the limit.

## The hour at `1239b87`

That commit has every change above except the exact reads. We ran `lomara bench workload benchmarks/soak.toml --gateways
--directory DIRECTORY` once, with `benchmarks/sample_resources.py DIRECTORY` beside it, on a shared machine of 32 cores.

It had 383,573 leases and 6,283 recomputed versions, and **kept every promise**. The worst share was 0.927, and the worst useful
share 0.918. A rehearsal of an hour had 0.941 and 0.937. Each figure is the median of the 5 minutes before its time.

| At 15, 30, 45 and 60 minutes | Resident MB | Descriptors | Disk of its node or gateway, MB |
| --- | --- | --- | --- |
| node0 coordinator | 118, 125, 127, 130 | 34, 34, 34, 36 |  |
| node0 etcd | 95, 103, 104, 105 | 30, 30, 30, 30 |  |
| node0 worker | 149, 147, 150, 149 | 71, 66, 68, 70 | 252, 241, 229, 224 |
| node1 coordinator | 112, 116, 118, 120 | 47, 49, 48, 47 |  |
| node1 etcd | 95, 103, 102, 103 | 31, 30, 30, 32 |  |
| node1 worker | 122, 122, 122, 124 | 55, 58, 59, 57 | 206, 206, 207, 206 |
| node2 coordinator | 107, 118, 121, 122 | 22, 34, 34, 32 |  |
| node2 etcd | 98, 102, 102, 104 | 30, 31, 31, 30 |  |
| node2 worker | 154, 153, 153, 157 | 74, 80, 76, 83 | 222, 224, 224, 226 |
| site-0 worker, restarted 4 times | 156, 160, 157, 160 | 78, 88, 80, 84 | 110, 115, 115, 117 |
| site-1 worker | 142, 146, 148, 150 | 58, 58, 58, 57 | 110, 111, 114, 115 |
| site-2 worker | 133, 134, 136, 138 | 46, 46, 46, 47 | 109, 111, 111, 112 |
| site-3 worker | 127, 128, 131, 132 | 40, 40, 40, 40 | 107, 107, 108, 110 |
| site-4 worker | 125, 127, 127, 130 | 38, 38, 38, 38 | 107, 108, 108, 110 |
| site-5 worker | 124, 124, 125, 128 | 36, 36, 36, 36 | 106, 108, 108, 109 |
| site-6 worker | 124, 124, 125, 126 | 34, 34, 34, 35 | 106, 106, 107, 108 |
| site-7 worker | 122, 122, 123, 123 | 33, 33, 33, 33 | 106, 107, 108, 109 |

The 14 parent and supervisor processes each stayed within 0.2 MB and one descriptor.

Descriptors, the nodes' disks, the nodes' workers and, from minute 30, etcd are flat. Three things are not:

- The gateways' workers grew by 1 to 8 MB, from the fragmentation. No whole hour has run with the exact reads.
- The coordinators grew by 8 to 15 MB. A task keeps its last 1,000 version records, and the slowest task here needs 100 minutes to
  reach that. In a run of 50 minutes with 12 boxes and rounds of 1 s, which reaches it after 17, the three held
  118, 112 and 110 MB at minute 25, and 120, 111 and 111 MB at minute 50.
- The gateways' disks grew by 2 to 7 MB. That is the egress log, which rotates at 1 GiB.

With the exact reads, a run that was stopped after 30 minutes had each gateway's worker that was never restarted within 1.1 MB from minute 10 to 25.
The coordinators still grew by 6 to 11 MB in that time.
