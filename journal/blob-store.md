# Blob store

## Problem

Sums, models, optimizer state and manifests must be on the disks of f+1 nodes before a commit names
them. They are immutable, up to gigabytes, and mostly deleted within a round. The log already
records each blob's digest and holders, so the store needs no index or consensus of its own: a
directory per node is enough. An object store would add a service to install and a second
membership to repair; it was not measured.

## Page cache or direct I/O

Write, fsync and close a new file from huge-page memory; two threads; ext4 on a virtual disk. One
run each, on a shared machine.

| Blob | Buffered, GB/s and CPU-s/GB | Buffered, overwriting | `O_DIRECT` | `O_DIRECT`, overwriting |
| --- | --- | --- | --- | --- |
| 2 MB | 0.9, 0.86 | 1.5, 0.51 | 1.3, 0.32 | 2.1, 0.25 |
| 20 MB | 1.5, 0.64 | 2.2, 0.40 | 3.3, 0.06 | 4.1, 0.04 |
| 200 MB | 2.3, 0.52 | 2.4, 0.31 | 4.7, 0.01 | 5.7, 0.01 |

The first buffered pass cost 3.1 to 4.8 CPU-s/GB, because the virtual machine had never touched
those pages. `fallocate` changed nothing. Recycling files would gain a further 20 to 70% in
speed but little CPU, and was not built.

The plan had been buffered writes and models served from a shared `mmap`. Direct I/O replaced both:
a blob is read whole into pooled private memory and checked once. That also closed two holes of the
mapped design: a file damaged after its check would have entered a merge, and a truncated one would
have killed the worker with SIGBUS. The price is one copy of a hot model per worker that serves it,
which routing keeps to few workers. Blobs under 256 KiB, and file systems without direct I/O, use
the page cache.

## Decisions

- **A trailer holds the digest,** so the data starts on a page boundary and a scrub needs no log.
  The format version is stored with its complement. Without it, one flipped bit looked like a later
  format, which is never deleted and so was never repaired.
- **Buffers are freed by reference count.** A cancelled copy leaves a thread reading its buffer.
  With an explicit `release`, that thread could write another blob's bytes under a valid name.
- **Spare copies, not short timeouts.** A copy that takes four times the recent mean is also started
  on another node, and the first f+1 count. A server sends `pending` twice a second, which tells a
  slow disk from a paused process.
- **Repair is limited.** When a node was lost, up to 128 concurrent repairs per worker queued TLS
  handshakes until healthy nodes failed each other's copies: 152 failed repairs and 6 failed merges
  in one fault run, and none with four at a time.
- **New models spread along a tree** of fan-out 4, and a marker file elects one worker of each node
  to fetch. Only tests cover the tree: it starts above 10 nodes, and its gain was not measured.
- **The spool stays buffered.** Its files need no fsync, and direct I/O would send every spooled byte
  to the disk and back. A file is mapped only while it is validated or summed; holding the mapping
  until the verdict counted whole batches toward the resident set.
