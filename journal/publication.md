# A large round's path to its version

## Problem

At full size the median large round took 6 to 9 times its limit, and the longest 20 s on three machines and 77 s on nine ([the tables](where-the-time-goes.md)). The copies were the largest phase:
each version sent its dense model and its dense residual. The two longest cases were defects, [16.45](bugs/bug-16.45-finished-aggregation-is-repeated.md) and [16.46](bugs/bug-16.46-round-waits-for-lost-zone.md).

`benchmarks/publication.py` runs real workers on links of 1 Gbit/s, and recomputes each version. All nodes shared four cores of a busy host, and their blobs were on tmpfs unless a row says otherwise. So the bytes are reliable, and the times are those of too few cores.

## Copies

Six tasks of 100 to 200 MB, 870 MB in all, due together on three nodes. Each range is of versions 1 and 2 in three alternating runs (`--rounds 2 --sums 6 --seed 1`, 2 and 3); the middle row is one run.

| | Sent, MB | Stored, MB | Median lag, s | Longest lag, s | CPU, s |
| --- | --- | --- | --- | --- | --- |
| Before | 1,892 to 2,005 | 3,526 to 3,561 | 6.4 to 9.1 | 8.7 to 13.0 | 15 to 26 |
| The model as its patch | 926, 953 | 3,533, 3,553 | 4.5, 4.1 | 6.9, 4.9 | 20, 13 |
| **And the residual in 16 bits** | 483 to 553 | 2,657 to 2,689 | 3.0 to 5.3 | 3.5 to 6.3 | 10 to 18 |

One task of 200 MB alone, at 3 Gbit/s and on the disk, took 2.0 to 2.4 s before and 0.9 to 1.2 s after, for versions 2 to 4 of one run each.

A holder of the previous version applies the patch, checks the digest and stores the whole file, so the blobs and the state machine are unchanged. The first version's base is the keyframe. A node that lacks
the base, or gets another digest, is sent the whole model. The patch crosses the link twice, once as a blob of its own, which costs 3% of the model.

The residual has parts of acknowledged updates, so it cannot be left without a copy. For a model of 200 MB:

| Design for the residual | MB sent | Verdict |
| --- | --- | --- |
| float32 | 200 | Before. Its low bits are noise, so a lossless code would save little. |
| The holder repeats the optimizer | 200 | On paper: it needs the dense total, or else decodes every update a second time. |
| Publish first, and keep the sums until the residual has its copy | 200, later | On paper: the least lag, but the same load, and a second kind of commit in the state machine and in recovery. |
| 8 bits | 50 | On paper: an error of 0.003 steps a round, which moves published values that a manifest's reader recomputes. |
| 16 bits, linear | 100 | On paper: the error is 1/65,000 of a block's largest residual for every value, so a row of a smaller scale never reaches the exact last version. |
| **16 bits, of the square root** | 100 | The error is 1/32,000 of the largest, and falls with the value's root. After 20 rounds a row of scale 10⁻⁶ was within 5%, and ordinary values within 0.01%. |

This is the one change that is not exact. A row under about 10⁻⁹ of its block's scale loses its residual. The workload's checker adds the bound to its tolerance for each round.

## The optimizer: no gain

A round of 50M values is about 40 NumPy passes in the cache, and none takes over a tenth of its 0.5 s of CPU time. A process that first touches its buffers spent 0.6 to 1.1 s more in the kernel on this virtual machine, which may be the rest of the tables' 0.6 to 2.5 s.

| Change | Its own gain, for 50M values |
| --- | --- |
| Keep the change in the output buffer, and find the largest difference in the first pass | One pass less over memory, and packing needs no further buffer. Without packing, the bytes are the same as before. |
| Sparse codes without 64-bit division | 265 to 97 ms at 13% nonzero levels, and none at 2% |
| Signs by bit operations, not `np.copysign` | 28 to 10 ms |
| Packing and unpacking | Costs 110 ms |
| All together | 0.47 to 0.67 s of user time, against 0.53 to 0.59 s before |
| Four threads instead of two | 0.4 to 0.6 s either way. Not kept. |

We had expected the passes over memory to dominate. What remains needs a compiled kernel. Sending during the rounding would need a copy whose digest follows its bytes, and could hide at most 0.3 s.

## Partial sums and the reduction

| Change | Case | Before | After |
| --- | --- | --- | --- |
| The reducer fetches a round's first packed sums, up to the model's size | Six nodes, tasks of 200 and 100 MB with 48 updates each; one run | 1,881 MB, 6.7 s | 218 MB, 2.8 s |
| | With 288 updates each, which exceed that size | | 150 to 250 MB more before the seal |
| A subtotal grows in place until a total needs it | CPU time to add a sum of four updates to 200 MB; three runs | 130 to 144 ms | 64 to 76 ms |
| The reducer reads subtotals of up to 4 MB in all itself | `benchmarks/reduction.py --holders 10 --model-mb 0.079 --mbps 1000 --busy-ms 10`; three runs | 0.52 to 0.56 s | 0.31 to 0.35 s |

A busy job on more than three nodes still exchanges dense ranges, about six times its model. On paper, sending all of its packed sums to the reducer would be several times that at full size.

## What remains

- **A round that is sealed just after a zone's loss** took 13.0 and 13.9 s on six nodes, and 44.9 and 48.7 s before (`--nodes 6 --workers 3 --model-mb 200 100 --sums 24 --sum-size 12 --fault zone`). 6.25 s of that is one peer timeout at its maximum.
  Giving a late worker's sums to their second holders sooner would add load exactly when the workers are slow, and was not built.
- **Tasks stay in phase.** Delaying a first round would break its `round_seconds`, and sealing it early would shrink it. Running due rounds in turn lowers only their mean lag.
- A merged job's member models are still copied whole.
