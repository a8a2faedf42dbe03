# Aggregation kernels

## Problem

Every uploaded byte is validated and added once. With NumPy on one core, the floor is 0.06
CPU-seconds per GB for digest and norm, and 0.11 for a weighted add. The work must also release
the GIL, because the same process answers heartbeats.

All figures are CPU-seconds per GB of input on a shared 32-vCPU AMD EPYC (Zen 5), from
`OPENBLAS_NUM_THREADS=1 python benchmarks/aggregation.py` unless stated. Other load changed them by
up to 2x, so read each beside the bare XXH3 pass of the same run.

## Design

- **Own safetensors reader.** The safetensors package copies each tensor on load and cannot load
  bfloat16 into NumPy. It also saves a strided array's raw memory. Our reader returns views, and
  caches the parsed layout by header bytes, so a job's updates are parsed once. The tests fuzz it
  against the package.
- **One plan per pair of layouts.** Adjacent tensors are coalesced, so a 2 MB update with 200
  tensors costs the same as one with 4. Projection to a split group is just another plan.
- **One validation pass.** A block is hashed, then its norm is taken from the cache. NaN and
  infinity show in the norm; only a failure pays for the second pass that names the tensor.
- **Terms are the inner loop,** so a sum of k updates writes its output to memory once.

## Block size

The first version used 256 KiB blocks, to fit L2. That was wrong as soon as two threads ran: a
ufunc call on such a block takes 6 µs, and the threads spent their time passing the GIL. Adding
eight 100 MB updates:

| Block | 1 thread | 4 threads, wall seconds | 4 threads, CPU | Validation |
| --- | --- | --- | --- | --- |
| 64 KiB | 0.161 | 0.678 | 0.957 | 0.138 |
| 128 KiB | 0.124 | 0.444 | 0.662 | 0.102 |
| 256 KiB | 0.109 | 0.261 | 0.412 | 0.104 |
| 512 KiB | 0.123 | 0.134 | 0.247 | 0.076 |
| **1 MiB** | 0.092 | 0.054 | 0.146 | 0.074 |
| 2 MiB | 0.092 | 0.074 | 0.152 | 0.087 |

## Decoding

Microseconds for 65,536 elements, where a multiply or an add takes 6.5:

| Step | Time |
| --- | --- |
| bfloat16 by the ml_dtypes cast | 50.5 |
| **bfloat16 by widening and shifting** | 13.9 |
| int8 cast | 11.4 |
| **int8 scales by broadcasting** | 19.1 |
| int8 scales by `einsum` | 23.3 |
| float16 cast | 167 |

The shift took bfloat16 validation from 0.35 to 0.17, and accumulation from 0.39 to 0.24. float16
stays slow: NumPy's cast is not vectorized here. A bit trick would need its own check for infinity
and was not tried.

## Result

The range of three runs at a load average near 50:

| Update | XXH3 alone | Validate | Add, 1 at a time | Add, 8 at a time |
| --- | --- | --- | --- | --- |
| 2 MB, 200 tensors | 0.06-0.09 | 0.08-0.12 | 0.09-0.15 | 0.09-0.16 |
| 20 MB | 0.04-0.10 | 0.07-0.13 | 0.13-0.20 | 0.12-0.18 |
| 200 MB | 0.06-0.09 | 0.08-0.13 | 0.13-0.22 | 0.11-0.17 |
| 20 MB as bfloat16 | 0.06-0.10 | 0.23-0.26 | 0.37-0.45 | 0.29-0.36 |
| 20 MB as int8 | 0.06-0.11 | 0.88-1.03 | 1.28-1.43 | 0.99-1.03 |

In the quietest run, 0.19 to 0.21 in all against the floor of 0.17. Per parameter, the lossy
encodings cost the server more than float32 (bfloat16 about 1.2x, int8 about 2x), which their
smaller transfers repay.

The merge runs once a round and was left plain: FedAvg of a 100 MB tensor costs 0.21 per GB of
model, where a bare `np.add` costs 0.14. FedAdam costs about 1.

## Numeric rules

- A norm is summed in float64 over blocks. A float32 block whose squares overflow is summed again
  in float64, so that a mask of `finfo.min` in an initial model is not mistaken for infinity.
- Integers are added in wrapping uint64 with explicit saturation. Going through float64 would
  corrupt values above 2^53, such as a stored seed.
- Momentum on a BatchNorm variance overshoots: 1 to 0.125 in one round gives a negative value in
  the next. Exempting it from the optimizer is not enough, because a stale delta repeats a fall
  that is already applied. So a negative result also keeps the old value.

## On the event loop

Releasing the GIL was the wrong goal for a worker's uploads. On these virtual machines one hand-over cost
roughly as much as a call on 1 MiB, and most of it fell on the loop. So a worker now hashes each part and
adds its squares as it arrives, while it is in the cache. That scanner only accepts: a quantized update, another
header or any fault goes to `validate_update` in a thread, which names the cause. Sums run on the loop in
turns of 2 to 20 ms, which match the time of its other work. A spool file is mapped once instead of twice, and
its second digest is taken block by block during the sum. The price: a worker no longer uses spare cores for
its sums. [The gain](group-commit.md#the-second-pass) is listed with the other changes.
