# A gateway's CPU time, and direct I/O in the spool

## Problem

In the full-size run, gateways cost 9.6 CPU-s for each GB of published updates, or 3.6 for each GB that they moved.
TLS explains about 1.1 of that.

One gateway with 72 boxes reproduces it: `consortium` with `site_count = 1`, run by `lomara bench workload --gateways
--fleet-scale 0.006 --workers 1`. While it received uploads, 45% of its samples were the kernel clearing fresh pages for
the page cache. The virtual machine returns free pages to its host, so their first use is a fault there.

CPU-s for a file of 1,000 MiB on the busy Zen 5 machine, in two runs that differed in the size of a write:

| | Writes of 1 MiB | Of 4 MiB |
| --- | --- | --- |
| A new cached file, and its writeback | 0.36 | 2.92 |
| Mapping and hashing it while cached | 0.12 | 0.07 |
| The same after its eviction | 2.94 | 0.22 |
| Direct write | 0.27 | 0.08 |
| Direct read and hash | 0.28 | 0.16 |

The cached figures depend on where the pages come from, not on the size. A gateway holds more than its memory, so it
paid for pages twice.

## Changes

1. **A file that is expected to live for over 30 s bypasses the page cache.** The kernel would write it to the disk by then
   anyway. The price is a read from the disk, even on a machine whose memory could have held the file. Fast uploads keep
   the cache, because this disk's 1 GB/s would limit them.
2. **Write buffers are divided equally, anew for each write.** Before, the first 100 uploads kept 4 MiB each, and later ones
   fell to 128 KiB. A direct write has a fixed cost of about 0.2 ms. This was not measured alone.
3. **Free buffers are kept between send times, and resized.** Models and sums have many sizes, so a full pool unmapped one
   buffer to map another. A recorded run's allocations, replayed, in GB of fresh pages for 25 GB of uploads:

   | A free buffer stays for | Only its own size reuses it | A request of half its size or more does | It is resized |
   | --- | --- | --- | --- |
   | 30 s | 12.4 | 7.9 | 9.0 |
   | 300 s | 10.9 | 5.9 | 5.4 |

   A real run then mapped 3.0 GB, and its system time fell from 32 s to 23 s. Its total stayed within the noise.

## Result

`gateway_cpu_seconds_per_gb`, single runs on the busy Zen 5 machine:

| Run | `97f0fb9` | Changes 1 and 2 | All |
| --- | --- | --- | --- |
| 300 s, one after the other | 15.2 | 8.7 | |
| 480 s, one after the other | | 4.8 | 4.8 |
| 480 s, at the same time | 6.3, with 64 s of system time | | 4.5, with 25 s |

Short runs publish little of what they move. The last is 1.8 CPU-s for each GB moved, of which cryptography, Python
and the kernel each take about a quarter. This machine has memory to spare, so the old code never had to read a file back.
