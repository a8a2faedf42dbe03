# A short round with one commit

## Problem

With 2 MB from 8 boxes on 4 cores, Lomara made 0.5 to 0.7 of Flower's updates a second. A trace at `690318ec`, as medians of 61
rounds in ms from the end of the previous aggregation:

| Grants at the boxes | Last upload | Last sum stored | Aggregation starts | Model stored |
| --- | --- | --- | --- | --- |
| 8 | 36 | 47 | 55 | 64 |

A round had 4 commits, 13 blob writes and 195 ms of CPU time, so it also used 72% of the four cores.

All figures are from 4 cores of a virtual machine whose other 28 were busy. Its speed drifted by 30%, so only figures of one series compare.

## Each change's gain

`lomara bench ingest --update-mb 2 --box-count 8 --seconds 3` at `aa4ab1c1`, three alternating runs. Each row adds one change, which
the rows above switch off by its constant. Every published model was checked.

| | ms a round | Servers' CPU ms an update |
| --- | --- | --- |
| None | 90 (77-93) | 25.1 |
| Leases on the two holders of the model | 75 (71-77) | 18.1 |
| Small arithmetic on the event loop, and batched deletions | 71 (70-71) | 16.9 |
| Aggregation before the seal's commit | 69 (69-70) | 16.5 |
| Held sums and one commit | 58 (58-67) | 13.5 |

The last has 1 commit and 4 blob writes. It includes the request for late releases and the fetch of early sums, which were not timed alone.

| Other cases, ms a round | None | All |
| --- | --- | --- |
| 50 kB from 8 boxes, two runs, before the early fetch | 45, 57 | 33, 34 |
| 50 kB from 50 boxes, one run, likewise | 82 | 67 |
| 50 kB from 256 boxes | 176 (173-211) | 185 (167-196) |
| 20 MB from 8 boxes, whose sums are not held | 363 (357-373) | 351 (346-353) |
| Four `fedadam` tasks of 2 MB on 8 boxes, in updates a second, with unchecked models | 105 (103-107) | 132 (112-144) |

`lomara simulate consortium` gives equal results in equal CPU time. A real cluster of that size paces its links, and prepares no round.
`quantized` rounds take the path in the differential test, and were not timed. Nor was 2 MB from 32 boxes on 12 cores.

## The design

- **A prediction is verified, never trusted.** An order that precedes its commit was unsafe in the prototype: the next leader can
  seal the same round with other sums. Now a result names the digest of its order, and counts only if the leader's state gives that
  digest. The digest ignores the sequence and the locations of the sums, and the manifest is sorted, so a result survives the fallback.
- **A receipt without a stored sum needs an exact precondition,** because the state machine has no rollback. `CommitRound` applies the
  general path's own `append_sum` and `has_minimum` to a copy of the round. It declines whatever a rule could refuse. Its assertions
  end the term, so a wrong precondition would commit nothing.
- **The fallback is a timeout.** A worker stores its sum unless a verdict comes first, so no message is needed for safety.
- **A subtotal's key now has its sums' scales,** which an uncommitted order could have had differently.

## What failed, and wrong guesses

- **Storing the sums while aggregating them** needed no new command, and was expected to be as fast. The last sum was still 25 ms
  from the stored model, as before: both workers were busy with the copies.
- **The first version still had two commits.** A worker collects reports for 20 ms, so the last `Release` missed the batch, and
  its box was granted in the next. The leader now asks for it.
- **Leases of 50 kB on the holders,** instead of inline at their home workers, gave 28 and 35 ms against 33 and 34 with 8 boxes,
  and 87 against 67 with 50. They stay at home.
- Routing alone first showed no gain in time, 67 ms against 67, while it saved 15% of the CPU time.

## Under faults

Workloads lacked `target_updates`, so no fault campaign had reached this path. In `lomara bench faults short-rounds --seconds 60 --seed 1`, the leader
issued 178 `CommitRound` commands for 195 versions, through 10 faults. That run, one of 180 s with seed 2 and 30 faults, and one with `--gateways`
kept every promise but the share, which was not evaluated. It says little there: a synchronous task's entitlement assumes rounds of `round_seconds`, so the simulated shares are near 10.

## What remains

`benchmarks/peers/compare.py` gives 145 (144-146) updates a second against Flower's 175 (169-211): 0.8, where the target was 1.5.
Of a traced round of 69 ms, 35 are the boxes' transfers, 10 the model's replicated write, and 12 the plan, the commit and the grants.
The boxes alone use about 40 ms of CPU time a round, mostly for TLS, and the workers more for the other end. Flower has no TLS and
needs 46 ms in all, so 1.5 would need a round of 30 ms, which is less than the transfers take now.

A round with more leases than `target_updates`, a round that ends by time, and a cluster with cells or gateways get only the early aggregation.
