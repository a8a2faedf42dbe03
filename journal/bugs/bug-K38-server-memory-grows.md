

## The gateways

The gateway developer, a model, ran 20 boxes behind two gateways, one with `min_sum_size = 2`, with rounds of 0.3 s, a new task every 3 s and a third of the boxes reconnecting every 4 s.
Every 30 s each worker recorded its containers' lengths, its objects by type and `mallinfo2`.

- **Cause:** No object leaked at that rate. The heap grew in steps of 1.9 MB while its allocated bytes stayed level. Python 3.11's `pathlib` interns each file name, and a gateway names two files for each update, so the table of interned strings is rebuilt every few minutes.
  That happens in whichever disk thread adds the next name. glibc gives each thread an arena, and `malloc_trim` leaves the free end of those resident. So each of about 18 threads came to keep one table.
- **Control:** A script that only built such paths in 12 threads grew from 63 to 78 MB. With strings it stayed at 62, and with one arena at 63.
- **Fix:** Every long-running process uses one arena. Avoiding `pathlib` would have left every other large block that a thread frees.
- **Measured:** One run of each, on an overloaded machine, so their rates differ. Before, the free bytes in the workers' heaps only rose: from 2.1 to 7.1 MB over 26,000 updates, and from 4.4 to 10.3 MB over 13,000.
  With one arena they rose and fell, to at most 3.5 and 4.4 MB, and ended at 1.7 and 1.6 MB after 34,000 and 16,000 updates. Resident memory without the buffers still rose by 9 MB in all while the caches filled, by steps of up to 2 MB, and by at most 0.5 MB over the last 7,000 and 4,000 updates.
  Once idle, the containers held only what the three running tasks and the bounded caches explain. No whole hour has run with the fix.
- **Structures that did grow with history:** one delivery time for each job that ever sent a sum, which now ends with its tasks, and [held evaluations](bug-16.93-held-evaluations-never-freed.md). The recent answers, send times, retained blobs and interrupted uploads end by time, and the layouts at 1,024.
- **Tests:** `tests/runtime/test_memory.py`, whose heap grew by 16 MB before, and `tests/gateway/test_retained_state.py`.
- **Cost:** Threads share one allocator lock. `bench ingest` with updates of 2 MB, alternately on an overloaded machine, took 7.0, 6.8 and 6.6 CPU seconds for each GB before, and 6.7, 6.8 and 7.3 after.
