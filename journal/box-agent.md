# The box agent and the simulated fleet

One protocol client (`agent/box.py`) serves a hospital's box and thousands of simulated boxes in a
process. The figures below come from a shared 32-core machine whose load average was 30 to 80, so CPU
times are upper bounds, and each is from one run.

## Trainer processes

A trainer must be killable, and importing it is slow: 1.7 s for NumPy and `ml_dtypes` alone on the
loaded machine, and several seconds with PyTorch.

| Option | Verdict |
| --- | --- |
| A new process for each lease | Simple, but it pays the import every time. Not built. |
| A fork server | No start-up cost, but a module that starts OpenMP, gRPC or CUDA at import hangs or fails in the child, and Flower clients must run unedited. Not built. |
| Reused processes, killed on overrun, revocation or error | Chosen. A cold start overlaps the download. In the merged-family example a whole lease on a warm process took 14 to 18 ms. |

Reuse lets state leak between leases, so a process serves only one set of tenants. Tensors pass
through safetensors files. The agent does not trust the process: it requires the exact header that
the base model implies, and filters the scalars again.

A trainer that knows nothing of merging runs once per member from the same base, and the cosines of
its trunk deltas stand in for gradient cosines. That saves the upload but not the compute.

### One process for a sweep

A sandbox mounted its task's state directory, so no two tasks of a bundle shared a process.

| Option | Verdict |
| --- | --- |
| Fork from a parent that has imported the bundle | The parent runs the tenant's code, so it cannot be trusted to confine its child. It also fails after threads, and loses a persistent `DataLoader`. Not built. |
| Fork from a trusted parent with only installed packages | A bundle would choose what is imported outside the sandbox, and its own imports still repeat. Not built. |
| Mount all of a tenant's state directories | A lease would see other tasks' files, private ones too. Not built. |
| Replace the mounts of the running sandbox | Chosen. A small process outside the sandbox does it, in about 1.5 ms on a loaded machine. |

It unmounts by descriptor, because the trainer can rename a mount point. Tasks that share a process are not protected from
each other's code, which is the same bundle of the same tenant. Their random generators continue, so no two leases repeat a sequence.
`/tmp` was promised to serve one job. Emptying it would break a cached path, so a process whose lease changes it stays with that job.

### Idle processes

A box is not told that a task has ended. A fixed timeout under a minute would repeat the import in every long round, and
polling would load the coordinators. The timeout therefore follows the task's intervals, at the cost of one more import
before the first long one is known.

### The overhead of a lease

A 50 kB lease had four fsyncs, and read every process's `stat` five times. A task's record is now written only when it
changes. An upload's record is synced only with a residual: without one, a power loss costs at most an unacknowledged update,
whose own file was never synced. The first plan, `/proc/PID/task/*/children`, failed because the kernel may lack it.
A tree instead remembers the unrelated processes by ID and inode, and a stopped tree reuses its last scan, which leaves one listing of 0.3 ms.
Together they took a lease from 52 to 13 ms on a loaded machine; they were not timed apart.

With `privacy`, clipping in blocks took `bfloat16` from 1.29 to 1.09 models of private memory. `quantized` stayed at 1.37
until its clipped stream went to a file, which gave 1.16.

## When a lease counts as uploaded

A box can vanish, or reach its deadline, after writing its last byte and before reading `Received`.
The worker may then commit the update. Ending such a lease as expired would drop the residual of an
update that was published, and put a lease that the history calls failed in a manifest. It ends as
uploaded, and the box asks with `Resolve`.

## Silent dropouts

Closing a socket sends FIN or RST, which tells the worker at once, as no power cut would. The box
duplicates each descriptor before it aborts its transports, and closes the duplicates on its return.
The protocol client needs no simulation mode for this.

## The drain

The first shard cut off its running leases at `duration_seconds`. Their device time then counted as
not useful in the last window, so leases now finish.

## Pacing

The pacer sleeps before each burst and accumulates due times, so a transfer ends on time whatever the
burst length and however late timers fire. Burst length therefore only trades wake-ups against how
soon a box notices a failed worker or a changed rate.

The first simulated bursts were 2 s. At `--size-scale 0.0001` that is a write of a few hundred bytes,
and uploads were 24% of a shard's samples. Bursts now grow to one TLS record, up to 20 s of workload
time.

Paced downloads exposed a bug in aiofastnet 1.2, which stalls or raises when reading resumes with
records left in its buffer. Unpaced benchmarks never paused, and so had passed.

## TLS handshakes

The wrong guess was that a lease costs mostly its bytes and its training (0.4 ms). Uploads are routed
by job, so with many workers nearly every lease opens a connection, and that dominates:

| Mutual TLS 1.3, P-256, CPU ms | Client | Server |
| --- | --- | --- |
| OpenSSL 3.0.19 | 4.4 | 4.0 |
| OpenSSL 3.0.19, resumed session | 2.9 | 2.8 |
| OpenSSL 3.6.5 (conda-forge Python) | 0.9 | 0.8 |
| OpenSSL 3.6.5, resumed session | 0.5 | 0.4 |

Resumption gains little where it is needed, and stays off. A pool shared by a shard's boxes would
remove the cost, but would also hide it from the servers under test.

The first 12,000-box run collapsed: 24,000 grants started 24,000 handshakes at once, each turn of the
event loop took seconds, heartbeats and transfers timed out, and the retries kept it so. Jittered
backoff did not help, because the queue was the loop's own. A process now runs 8 control and 8 bulk
handshakes at a time, and a timeout starts when its permit is granted. A permit expires after 0.25 s,
so that a paused worker cannot hold them all. With this and a like limit in the workers, the 12,000
boxes stayed online.

## Cost of a shard

2,400 consortium boxes in one process, in real time at `--size-scale 0.0001` on OpenSSL 3.6.5, took
0.3 cores at about 30 leases a second, 640 MB and 7,000 descriptors. Descriptors, up to five a box,
limit a shard before CPU does. A headroom shard first took 1.5 GB; the guess was TLS buffers, but
770 MB of it was one synthetic dataset for each of the 140 tasks, which now share their inputs.

## The control connection without aiohttp

With 14,400 `headroom` boxes, heartbeats and their echoes were about a third of both the workers' and the
fleet's samples. Each passed through asyncio's TLS protocol, aiohttp's parser, a queue and two tasks, all
cold in the CPU cache. Frames are now parsed in the read callback of the bulk transport's stream
(`ac4ad6c`), and the boxes of a process share a timer for each worker. The same path was then 12% of each
side's samples, on 18,000 `consortium` boxes. The two profiles are from different workloads, and no run isolates
the change in CPU time.

The price is about 320 lines of RFC 6455 of our own. The tests use aiohttp as the peer of each side.

A box whose worker went silent after the upload waited for three regular heartbeats, 12 to 16 s. After a
`Resolve` it now sends one each second until it hears the worker. By arithmetic that is 6 to 8 s with the
transfer's timeout; the test checks the behaviour, not the time.
