# The independent check

## Problem

`lomara verify`, the simulated fleet and the servers share message types, a transport and authors.
A misunderstanding common to them passes every test. The check in `tests/independent/` was written by
a model that wrote none of that code. Its clients come from `docs/protocol.md`, `docs/api.md`,
`docs/aggregation.md` and the OpenAPI document. The author reviewed the state machine and its message
types in the same sitting, but had not read the agent, the transport or the verifier.

## Design

- **Keep the bytes.** Updates are 2-28 KB, so the record holds every one, and the checker recomputes
  every tensor in float64. The tolerance is 1e-5; one update moves an element by about 0.1.
- **Date events by causality, not by grace periods.** A grant is "during a partition" only if it
  follows a release that was sent during it. An acknowledgment is "before the due time" only if a
  read that started after the receipt returned an earlier cluster time. The verdicts therefore do not
  depend on the machine's load, which was 25-95 on 32 cores throughout.
- **Liveness is checked too.** A fault on a minority is not lifted until every task has published.
- **Share needs its own scenario.** With a fault every 8 s and 1 s leases, outages alone exceed 10%.
  Accelerating time makes that worse, as failure detection is in real seconds. `share` runs 650 s in
  real time on a uniform fleet, where the entitlement is plain arithmetic and needs no oracle.
- **Host faults without root.** `RLIMIT_FSIZE=0` stands in for a full disk (EFBIG, not ENOSPC). A
  `sitecustomize` delays `os.fsync` and moves `time.time`, so neither reaches etcd, OpenSSL or
  `datetime.now`.
- Each of the ten checks is shown to fail on a damaged record.

## Runs

The code changed between the runs. None broke a promise.

| Scenario, seed | Faults | Receipts | Versions recomputed | Reads | Note |
| --- | --- | --- | --- | --- | --- |
| `three`, 1 | 19 | 2,030 | 307 | 2,724 | Without the merged family |
| `five`, 1 | 19 | 2,652 | 441 | 7,086 | The same; showed the repair storm |
| `share`, 1 | 5 | 2,586 | 206 | 16,004 | Worst shares 0.941, 0.947, 1.020 and 1.052 |
| `three`, 2 | 19 | 2,831 | 800 | 3,175 | |
| `five`, 2 | 19 | 3,318 | 881 | 6,037 | |
| `five`, 1 | 19 | 2,720 | 776 | 4,927 | With the repair limit: that fault took 8 s, at a lower machine load |

One earlier run of `three` stalled, on the status defect below. The short test takes 53-61 s on two
shared cores.

### The repeat before the release

A model that wrote neither the product nor the check ran it unchanged on frozen copies, with the
scenarios side by side. No run reported a violation, and none was retried.

| Commit | Scenario, seed | Seconds | Faults | Receipts | Versions recomputed | Reads | Note |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ecf81ab` | `three`, 1 | 157 | 19 | 2,577 | 704 | 2,931 | |
| `ecf81ab` | `five`, 1 | 163 | 19 | 2,699 | 739 | 4,975 | |
| `ecf81ab` | `share`, 1 | 648 | 5 | 2,609 | 205 | 16,484 | Worst shares 0.955, 0.957, 1.037 and 1.053 |
| `0587eff` | `three`, 2 | 185 | 19 | 2,750 | 797 | 3,241 | That commit changes only `deployment/membership.py` and tests |
| `0587eff` | `five`, 2 | 197 | 19 | 3,227 | 916 | 5,523 | |

## What it found

No run lost, repeated or miscomputed an update. The defects were elsewhere.

| Defect | Found by | Resolution |
| --- | --- | --- |
| Losing a node started 128 repairs on each worker, each with its own TLS handshake. Healthy nodes then timed out on each other, and merges failed for 11 s. | One fault of `five` took 26 s where the same fault on three nodes took 8 s | Four repairs at a time. One run each, five nodes, one cut off for 20 s: 152 failed repairs and 6 failed merges before, none after. |
| `/v1/status` and `/readyz` looked healthy while a node's etcd member was outside the quorum. | The first run trusted the status, stopped the next node, and lost the quorum | Such a member is now reported as advice. The check waits until every member votes. |
| A family member that arrived late, or was paused while its family assembled, waited for `merge_size` forever. | Review | `merge_size` counts the family's active members. |
| If the order to close a displaced connection was lost with its link, the box stayed connected and offline forever. | Review | The state remembers such connections until they close. |
| A box that declared less on reconnection kept leases beyond its capacity. | Review, then 12 of 40 fuzzer seeds | Its newest leases are revoked. |
| `resolve` for `box:01` returned a receipt while `box:1` was open. | Review | Lease IDs have one spelling. |
| `train_seconds = 5e-324` divided by zero in the scheduler. Every new leader would crash on the same state, with no API left to cancel the task. | 3 of 400 fuzzer seeds | The division is guarded. A policy's exception now ends the plan and not the term. |
| An acknowledged lease of a deleted task resumed when its box reconnected, and the scheduler raised on a lease without a job. | 3 of 700 fuzzer seeds | The lease is revoked. |
| `protocol.md` called a version a weighted mean, but the divisor has no staleness discount. | Writing the checker | Corrected. |

## Wrong guesses

- I expected one box's extreme timings or capacity to poison a job's estimates and stall it. Ten such
  behaviours each left at least 24 of 29 rounds published.
- I expected a deposed leader to serve its uncommitted state as a backup snapshot. It refuses, because
  it knows no leader until it has reloaded.
- The first retention test never got a lease: its 10 ms rounds made every box ineligible, and the
  task's status said so.

## Left as documented limits

- The derived norm bound changes only at publication. A round that one box dominates can set it so
  low that every later update is rejected. It cannot fall under the model's own norm.
- A sealed round whose sums have lost every copy never publishes, and its task cannot be deleted.
- An exception in the scheduler's observer callbacks, unlike one in its plan, still ends the term on
  every replica.
