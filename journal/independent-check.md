# The independent check

## Problem

`lomara verify`, the simulated fleet and the servers share message types, a transport and authors.
A misunderstanding common to them passes every test. The check in `tests/independent/` was written by
a model that wrote none of that code. Its clients come from `docs/protocol.md`, `docs/api.md`,
`docs/aggregation.md` and the OpenAPI document. The author reviewed the state machine and its message
types in the same sitting, but had not read the agent, the transport or the verifier.

## Design

- **Keep the inputs.** The record holds the seed of every update's bytes, and the checker recomputes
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

## The check of the distributed merge

A third model, which wrote none of the product, repeated the check after the merge, the upload path
and the scheduler were rewritten.

| Promise | Source | Checked by |
| --- | --- | --- |
| One answer for a lease, from any node | Promise 1 | `check_answers` |
| An acknowledged update is in one version or pending, and in the first round that is due | Promise 1 | `check_exactly_once`, `check_inclusion_deadline` |
| A version is the aggregation of its manifest, within `max_staleness` | Promise 1, aggregation.md | `check_tensors` |
| Gapless, immutable and linearizable versions | Promise 2 | `check_versions`, `check_linearizability` |
| Capacity and share | Promise 3 | `check_capacity`, `check_share` |
| The minimum; one update for a box and base version | Promise 4 | `check_minimum` |
| A minority does nothing | Promise 5 | `check_minority` |
| Progress continues through faults of f nodes | guarantees.md | Every task must publish before a fault is lifted |
| A rolling restart upgrades a cluster | deployment.md | The upgrade runs below |
| Only updates leave a box; one box's bounded influence | guarantees.md, security.md | Not here: the boxes are the check's own, and its tasks set both bounds |

**The existing scenarios were blind to the new merge.** On three nodes, a sum's second copy goes to the
merger, which adds everything alone, and a model of 28 KB has one range. `merge` has seven nodes and
4 MB models, and its boxes upload to any worker. A merge there is too short to hit at random, so a
worker stops at one of six breakpoints until the fault has hit its node. The sizes of a range and a
stripe are divided by 16, and four sums trigger a compaction. With a planted bug (a failed range
counts as done), three faults gave two wrong versions.

| Defect | Found by | Resolution |
| --- | --- | --- |
| A worker that could send but not receive kept its session, and was given merges that waited for the 60 s order timeout. The older scenarios cut only the leader one way. | The third fault of `merge`: a task published nothing for 65 s | A worker without a quorum sends no frame. The longest publish lag in the next run was 9.2 s. |
| The requests for a subtotal and a range had lost their overall timeout. A holder with blocked threads still sends `Pending`, so it blocked every merger. | Review, then a test | The timeouts are back. |

A stall under the 120 s recovery timeout is no violation, so the first was seen only in the log. The
summary now has `max_publish_lag_seconds`.

| Commit | Scenario, seed | Faults | Receipts | Versions recomputed | Longest lag, s | Note |
| --- | --- | --- | --- | --- | --- | --- |
| `f9dc729` | `three`, 3 | 19 | 2,393 | 710 | | |
| `f9dc729` | `merge`, 1 | 30 | 2,818 | 695 | | Showed the first defect |
| With the first fix | `merge`, 2 | 30 | 2,061 | 468 | 9.2 | |
| The same | `merge`, 5 | 10 | 188 | 21 | 6.8 | 36 MB, the real range and stripe sizes, 5 coordinators |
| With both fixes | `merge`, 3 | 18 | 1,072 | 250 | 8.8 | The first with compaction |
| The same | `share`, 2 | 5 | 2,576 | 205 | 2.2 | Worst shares 0.942, 0.948, 1.050 and 1.070 |
| `514012d` | `three`, 13 | 19 | 2,278 | 682 | 4.9 | None of the runs at this commit was retried |
| `514012d` | `five`, 14 | 19 | 2,502 | 782 | 4.9 | |
| `514012d` | `merge`, 12 | 30 | 2,343 | 520 | 8.8 | |
| `514012d` | `share`, 11 | 5 | 2,575 | 205 | 1.5 | Worst shares 0.931, 0.943, 1.049 and 1.073 |

### Upgrades from 0.1.0

To `f9dc729`. The rolling restart and the command line were repeated to `514012d`, with the same result.

- **Under the check's load,** on five nodes that started with `9ae4dd6`: all nodes at once, and one at
  a time with the leader killed four times while the versions were mixed. No violation, and the
  updates that were pending throughout stayed so.
- **From the command line,** with real agents and `fedadam`: `lomara down`, then `lomara up` with the
  new code. All 216 versions, their manifests and three pending updates were unchanged. Old agents, an
  old agent's directory under the new code, and the old CLI kept working, and the pending updates
  were published.

### The changed tests and checkers

- `lomara verify` of 0.1.0 and of `f9dc729` gave the same verdicts, violation counts and metrics on 120
  simulated histories with up to three random edits each, of which 64 broke capacity, 47 the minimum
  and 37 exactly-once. Only the choice of the ten listed violations differs.
- `test_surplus_buys_no_credit_for_later_windows` could no longer fail, because the forecast is capped
  at the asserted value. It now has a deficit after the surplus.
- Two tests had been flaky. `test_checker_reports_receipt_before_second_copy` passed 32 of 32 runs: the
  old merger could hold the total of a wiped node's sums, and now their only holder adds them.
  `test_a_subtotal_is_freed_with_its_sums` passed 324 of 324, since it waits for the thread that holds
  the buffer.

## The check of link pacing and task difficulty

A fourth model, which wrote none of the product, repeated the check on new seeds. No run reported a
violation, and none was retried.

Links are paced only above 16 workers, which no scenario has. Three runs therefore passed
`worker_count` to `run_cluster`; the command line has no option for it.

| Commit | Scenario, seed | Faults | Receipts | Versions recomputed | Longest lag, s | Note |
| --- | --- | --- | --- | --- | --- | --- |
| `b729467` | `share`, 21 | 5 | 2,576 | 206 | 1.0 | Worst shares 0.943, 0.949, 1.046 and 1.053 |
| `b729467` | `merge`, 22 | 30 | 1,958 | 408 | 8.8 | |
| `b729467` | `three`, 23 | 19 | 2,469 | 758 | 4.4 | |
| `b729467` | `five`, 24 | 19 | 2,546 | 838 | 8.0 | On 3 cores |
| `b729467` | `three`, 25 | 19 | 2,919 | 820 | 2.6 | 24 workers |
| `b729467` | `merge`, 26 | 30 | 2,009 | 429 | 9.0 | 21 workers |
| `eaf710d` | `share`, 31 | 5 | 2,550 | 203 | 2.0 | Worst shares 0.937, 0.945, 1.049 and 1.050 |
| `eaf710d` | `merge`, 32 | 30 | 2,333 | 452 | 7.9 | |
| `eaf710d` | `three`, 33 | 19 | 2,784 | 764 | 3.9 | 24 workers |
| `eaf710d` | `five`, 34 | 19 | 2,958 | 799 | 3.7 | |

| Commit | Other runs | Faults | Extent |
| --- | --- | --- | --- |
| `b729467` | Deterministic, seeds 41000-41399 | 2,056 | 34,028 receipts |
| `b729467` | The same, seeds 42000-42199, with a large cluster's batching | 1,036 | 15,668 receipts |
| `eaf710d` | Deterministic, seeds 43000-43399 | 2,047 | 33,180 receipts |
| `b729467` | `lomara bench faults`, 3 coordinators, seed 231 | 34 | 18,271 leases, 362 versions |
| `b729467` | The same, 5 coordinators, seed 232 | 44 | 15,215 leases, 327 versions |
| `eaf710d` | The same, 3 coordinators, seed 233, `--fleet-scale 3` | 33 | 29,795 leases, 343 versions |

Not covered: a rolling upgrade to these commits, and a fleet large enough for huge pages or a slow failover.

### Power loss

`consortium --fleet-scale 0.05 --size-scale 0.005 --time-scale 5` at `b729467`, on three separate servers
of 2 cores with OpenSSL 3.0, and a fourth machine for the boxes. The leader, a follower and then all
nodes lost power. The leader was then partitioned, its successor was partitioned inbound only, and the
next was destroyed and replaced. Every promise was kept, without an allowance for clock skew, over 25,591
receipts and 201 recomputed versions.

- The worst share was 0.949, against 0.877 at `e3acf82`. All 657 revocations fell in the first 50 s.
- The worst useful share was 0.752, against 0.948 in a simulation without faults. Of 400 uploads
  without a receipt, 302 ended during or just after the two partitions, in which the boxes could still
  reach the cut-off node.

### The changed tests

| Test | Verdict |
| --- | --- |
| The ingest test's `upload` phase | Stricter: the two earlier cases keep their parameters and assertions. About 74% of its bytes still pass through spool files. It does not assert that the kill met an update. |
| `test_box_takes_short_leases_while_it_waits_for_a_long_one` | As strict for its defect: both forms fail before `9c2afde` and pass with it, and the new one bounds every idle gap. It would not notice a box that never gets a lease. |
| The spool test's size, from 2 to 5 MiB | Needed, as uploads of up to 4 MiB may now stay in memory. Its assertions are unchanged. |
| `test_task_that_cannot_publish_takes_only_spare_slots` | Added in `b729467`, and replaced when `e0f74e9` removed that behaviour. |

- Disabling the branch that `9c2afde` added to `plan_wait` changes neither form's result, at `8d62c57` or
  at `b729467`, so this test had already stopped covering that branch.
- The old form fails now because the long task starts later: its two leases begin at 438 and 942 s at
  `eaf710d`, and began at 312 and 744 s at `8d62c57`.

## The check of the control port and light leases

A fifth model, which wrote none of the product, repeated the check on new seeds, mostly on machines of
4 cores. No run lost, repeated or miscomputed an update. One new workload broke the share.

| Defect | Found by | Resolution |
| --- | --- | --- |
| The port allocator assumed that ephemeral ports start at 32768. On these machines they start at 16384, so outgoing connections took the ports of starting nodes. | The first runs of `share`, `merge`, `three`, `five` and `light` all failed, each with a port in use in a node's log | It reads the range. Each run was repeated once, with the same seed. |
| Each readable event of a WebSocket whose peer never paused added a chain of reads. Its part of a loop iteration grew from 16 to 93 KiB in the test. | Review, then a test | One pending read for each connection. |
| A synchronous task falls short on boxes that report no timings. | `light`, then the runs below | Not fixed by this check. |

| Code | Scenario, seed | Faults | Receipts | Versions recomputed | Longest lag, s | Note |
| --- | --- | --- | --- | --- | --- | --- |
| `7131ab8` with the first fix | `merge`, 42 | 30 | 1,906 | 434 | 8.8 | |
| The same | `three`, 43 | 19 | 2,872 | 904 | 4.6 | 24 workers |
| The same | `five`, 44 | 19 | 2,456 | 759 | 6.8 | |
| The same | `light`, 45 | 19 | 19,396 | 424 | 5.0 | Failed `check_share`; see below |
| The same, from `9ae4dd6` | Rolling restart, 46 | 9 | 1,647 | 514 | 2.4 | Five nodes, each killed and upgraded; the leader killed four times in between |
| With both fixes | `share`, 41 | 5 | 2,596 | 205 | 2.4 | Worst shares 0.940, 0.941, 1.054 and 1.078 |
| The same | `three`, 47 | 19 | 2,160 | 686 | 7.4 | Polling paced at any number of boxes |
| `39a47db` | `three`, 50 | 19 | 2,658 | 722 | 6.5 | On 7 cores of the shared machine |

| Commit | Other runs | Faults | Extent |
| --- | --- | --- | --- |
| `7131ab8` | Deterministic, seeds 44000-44399 | 2,087 | 32,645 receipts |
| `7131ab8` with the first fix | `lomara bench faults`, 3 coordinators, seed 241, `--fleet-scale 3` | 22 | 23,138 leases, 220 versions |

`test_control_port.py` passes against the aiohttp server of `f4177bf` and against the new one.
`tests/agent/test_cluster.py`, which includes the proxy, revocation and renewal, passes with the agent
of 0.1.0.

### Light leases, and boxes without timings

No scenario had light leases on six workers. `light` is `three` with 9 workers, 300 boxes and leases of
8 or 10 s. It lasted 666 s, so `check_share` judged it and reported five tasks. Four of those say
nothing: the check counts no merged lease, and takes the task that cannot publish for one that can
use its share. The synchronous task's 0.363 needed an explanation. One fault, a wiped follower, took
150 s to pass while `bench faults` shared the 4 cores; the cause was not established, and the run's
other wipe took 28 s.

The next runs had 100 boxes, 9 workers and four unmerged tasks. The synchronous one trains for 8 s in
rounds of 12 s and is owed a sixth of the slots. The other three got at least 0.92 in each.

| Run | Window, s | The synchronous task's share |
| --- | --- | --- |
| The five leader faults of `share`; 12,483 receipts and 274 versions, with no other violation | 600 | 0.749 |
| No faults | 600 | 0.739 |
| No faults | 96 | 0.701 |
| Rounds of 16 s | 96 | 0.873 |
| Each `release` reports `train_seconds` | 96 | 1.061 |

The check's boxes omit the optional timings, so their speed stays unmeasured and their leases are
planned with `UNMEASURED_SPEED_MARGIN` for ever. The simulator gives the task 1.08. It is no
regression: with the tasks of `light`, in 96 s without faults, `f4177bf` gave 0.688 and the new code 0.717.

### Power loss

The earlier workload at `7131ab8`, on three separate servers of 2 cores with two workers each, which
makes the small tasks' leases light. A follower, the leader and then all nodes lost power. The leader was
partitioned, its successor was partitioned inbound only, and the next was destroyed and started again
on a new machine. Every promise was kept, without an allowance for clock skew, over 27,000 leases,
25,115 receipts and 204 recomputed versions.

The worst share was 0.942 and the worst useful share 0.664, against 0.949 and 0.752 before, with one
worker a node. Each is one run. Of 498 uploads without a receipt, 331 ended during or just after the
two partitions.

### The changed tests

`tests/faults`, `tests/deterministic` and `tests/independent` were unchanged since `f4177bf`. The test of
a burst's end moved from the committer to the forecast with that logic, and the spool's test follows
its new memory rule.

Not covered: preemption of a stopped task on a real cluster, a worker with 1,500 boxes, and the
heartbeats of 30,000.

## The check of zero-copy downloads and the overload rules

A sixth model, which wrote none of the product, reviewed `e10cdcd..1875249` and repeated the check at
`1875249` on new seeds, with 4 cores for each run. No run reported a violation, and none was retried.

| Scenario, seed | Faults | Receipts | Versions recomputed | Longest lag, s | Note |
| --- | --- | --- | --- | --- | --- |
| `share`, 51 | 5 | 2,608 | 204 | 2.2 | Worst shares 0.956, 0.958, 1.033 and 1.058 |
| `merge`, 52 | 30 | 2,379 | 524 | 8.2 | |
| `three`, 53 | 19 | 2,592 | 741 | 5.8 | |
| `five`, 54 | 19 | 2,828 | 850 | 4.5 | |
| Deterministic, 45000-45199 | 1,010 | 16,092 | | | |
| `lomara bench faults --seconds 240`, 251 | 35 | | 367 | 8.4 | 17,999 leases |
| `lomara bench ingest --insecure --update-mb 20 --box-count 32 --kill aggregator` | 1 | | 21 | 2.0 | No failed lease |

The scenarios use TLS, so only the last run sends without a copy. Scratch fuzzers found no defect either:

- 1,200 frozen transfers, 40 at a time, with aborted readers and the pool's other buffers overwritten.
  The first 600 had no partial `splice`. The rest had small send buffers, and 3,516 partial ones.
- The scanner accepted 404 valid updates and none of 3,411 with a NaN, in random parts.
- 600 sums in steps, of unaligned and read-only terms, matched `accumulate_terms`.

### Two false symptoms of an overload

Both were found by review and reproduced on a leader without sockets, which then ordered 6 of 24 due merges
at once. Neither is fixed at `1875249`, and neither affects safety.

- A worker that restarts within 1.5 to 5 s counts as slow, although its session is new.
- So does one whose frame waits 1.5 s for the leader, which clears `queued_workers` before `record_frame`.

With three such nodes, the rules apply for up to 60 s, and a dead merger keeps its merges for 5 s instead of 1.5.
No run suspended grants. The leader does not log the first stage of an overload, so the runs do not show whether it occurred.

### The three late grants with 120,000 boxes

They were committed before the cut, so the checker's report of promise 5 is a false positive.

- All three leases were acknowledged under the next leader, and are in versions of their tasks. A grant that no
  quorum had committed would be unknown to that leader.
- The next leader did not send them: they name `node1`, and the first worker linked to `node2` about 0.5 s after they arrived.
- A leader sends orders only after their commit. The proxy holds its links as well as etcd's, and is in effect
  before `fault_start` is recorded, so the frames had passed it by then.

The commit times themselves are not in the files, and where the frames waited is unknown.

### The changed tests

`tests/faults`, `tests/deterministic`, `tests/independent`, `tests/field_cases` and the verifier are unchanged,
and no other test lost an assertion. The driver's longer wait with `--drain-seconds` cannot hide a lost update: the
pending list and the manifests are checked as before. It does accept a cancelled task's last rounds as late as they are due.

Not covered: a real overload, a rolling upgrade, power loss, and the scheduler's diff.

## The check of identities, gateways, privacy and the new scheduler

A seventh model, which wrote none of the product, extended the check to what it had missed. The machine's load was
about 50 on 32 cores. `merge` is now called `aggregation`.

| Promise | Source | Checked by |
| --- | --- | --- |
| A restore keeps what was acknowledged before the backup, and takes nothing that began after it; no lease ID is reused | deployment.md, protocol.md | `check_exactly_once`, `check_answers` |
| A resubmitted name gets nothing of the deleted task | protocol.md | The record is keyed by task ID, and boxes upload revoked leases late |
| `fedavgm`, `fedadam`, their state through failovers and restores; `bfloat16` and `int8`; statistics bypass the optimizer | aggregation.md | `check_tensors` |
| Honest updates of 20 to 1,000,000 samples give the weighted mean; one that is a million times too large is marked and negligible | security.md | `check_tensors` |
| A change applies from exactly its version | researcher.md | `check_configs`, `check_tensors`, `check_minimum` |
| One new draw of noise in each private version; epsilon; no version after a restore | privacy.md | `check_noise` |
| Capacity at every change of a slice, and the number of suspended leases | Promise 3 | `check_capacity` |
| With `min_sum_size`, only large sums leave, and any two are equal or disjoint | gateways.md | `check_sums`, on the requests that reach the nodes and not on the gateway's own log |
| Five coordinators work with two down after a failed rejoin | guarantees.md | `interrupt_rejoin` |

Sixteen more damaged records show that these checks can fail. Not covered here: error feedback and clipping, which are the
agent's; borrowed uplink; bundles; evaluations; a restore into a new cluster; a gateway that loses its identity; power loss.

| Commit | Scenario, seed | Seconds | Receipts | Versions | Suspensions | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Before `4bd7c72` | `gateways`, 2 | 360 | 5,420 | 1,297 | 0 | No violation; 1,086 sums |
| `4bd7c72` | `gateways`, 3 | 333 | 4,420 | 1,108 | 0 | No violation; 1,406 sums |
| `923fad5` | `operations`, 4 | 194 | 1,580 | 507 | 0 | No violation |
| `ced8700`, with its author's unlanded edits | `suspension`, 6 | 171 | 319 | 81 | 275 | No violation |
| `b41762e` | `three`, 7 | 171 | 2,128 | 631 | 0 | No violation |
| `b41762e` | `aggregation`, 5 | 297 | 1,884 | 444 | 0 | No violation; longest lag 11.3 s |
| `b41762e` | `share`, 5 | 649 | 2,354 | 199 | 0 | **Worst shares 0.898, 0.916, 0.924 and 0.934** |
| `01f305c` | `gateways`, 8 | 380 | 4,314 | 1,169 | 1,586 | No violation; 1,295 sums |
| `01f305c` | `five`, 9 | 183 | 2,079 | 674 | 0 | No violation |
| `01f305c` | `rejoin`, 10 | 155 | 2,658 | 838 | 602 | No violation |
| `397a2ca` | `share`, 11 | 649 | 2,381 | 199 | 0 | Worst shares 0.902, 0.917, 0.935, 0.951; 499 revoked leases |

The first runs, with seed 1, failed twice through the checker's own errors, and once on the first defect below. The checker
took an outlier's weight for 0, which left an error of 2e-5. It also counted a receipt that a gateway repeats from its cache after a
restore, which is as void as the first one.

### What it found

| Defect | Found by | Resolution |
| --- | --- | --- |
| With `min_sum_size`, a cancelled task's last updates, too few for a sum, stayed unanswered for 600 s. | `gateways` timed out at its end | The gateway drops them once no upload is in progress. |
| On boxes that cannot suspend, the new scheduler revoked 333 leases in a steady state, which is 5.7% of the slot time, and 110 of one task's 791 leases expired. | `share` | Its author fixed the revocations in two steps; see the last section. |
| A restore undid later revocations, token deletions and site rules. | Review | Each coordinator keeps them in `access.json`, outside `data/`. See below. |
| A removed node's certificate was accepted by etcd, the supervisors, the link and the workers. | Review | The node list has the revoked serials, and etcd gets them as a revocation list. Tested with 3.4.16 and 3.5.30. |
| In a positional model without counters, a PReLU after a BatchNorm hid its variance, and one after a new GroupNorm was taken for a variance. | Ten PyTorch models, in four forms | A complete layer is matched first. |

For the restore, I rejected distrusting every earlier certificate: all boxes would have to enrol again after each restore, and the
check would be needed on every port. A restore that cannot confirm the revocations is refused instead. My first ordering of the
records, by the time of writing, was wrong: a lagging follower can write older rules after the leader has written the newest.

Left as they are:

- A removed coordinator's disk has the client CA's key, and only a new cluster changes that.
- A rejoin took 43 s while another coordinator was paused, against 1 s while it was dead. The cluster kept publishing.
- Unnamed statistics stay ambiguous. A BatchNorm with no scale, offset or counter is missed, and an RMSNorm after a LayerNorm is taken
  for a variance, as are a trained PReLU after a GroupNorm and a LayerNorm without offset after an LSTM.
- An honest box is an outlier in every round if its step is over 750 times the others' and over half the model's norm, as with steps
  of 0.02, 0.03 and 90 for 20, 30 and 90,000 samples. So are two boxes of ten at 50 times.
- An `evaluate` that never returns costs its lease's training.

Three real agents ran 18 tasks with other inputs: unequal and huge sample counts, jumps of the step by 1e10, four dtypes, six kinds of failing
`evaluate`, 13 positional Flower arrays, and a resubmitted `bfloat16` task. Every published value was right. A `sample_count` of `5.0` is a `TypeError`.

### The changed tests

| Test | Verdict |
| --- | --- |
| `test_wiped_cluster_does_not_bootstrap_again`, `test_roles.py`, `invariants.py` | As strict. The minimum is no longer checked again for versions before a change. Members may now set their tasks' weights. |
| `test_one_box_corrupts_no_tensor_of_the_first_version` | Stricter: 0.01 within 0.1%, where 0.2 was allowed. |
| `test_outliers.py` against the old `test_bounds.py` | Five of the six old exact-mean cases that set no bound still hold when replayed. One sample with 900 times the norm is now an outlier. No new case varies the sample counts; the check above does. |
| `test_stored_state.py` | It skips three fields of the removed bounds, and nothing else. |
| `test_flush.py`, the overload tests | Each old behaviour that still exists has a successor. Nothing tests that grants slow down while publications lag, which the old rule did. |
| The allowance of promise 5 | Stricter for a grant with a commit time: none, against 2 s. That time is the leader's own word, so only `check_minority` here is independent of it. |
| Heartbeats | The test follows the new interval. A vanished box counts as device time for up to 6 s longer. |
| `scheduling/test_policy.py` | **Weaker in four tests.** The slow-uplink test allows 25 lost leases, not 20. The slow-hospitals test now accepts revocations. The late-task test ignores revocations after 500 s. The test of one preemption for each box and window is gone. All four concern lost leases, as does the defect above. |
| `test_delayed_requests_of_a_cancelled_holder_fail` | It was wrong, and load was not the cause. An etcd follower repeats a removed member's promotion until it times out: 9 of 9 followers did, and 3 of 3 leaders answered at once. It now asks every voter, and needs a refusal from all and `not found` from one. |

### The repeat after the last fixes

`share` with seed 5 gave 0.885 at `feedfa5`, which only stopped revoking short leases. It gave 0.923 at `eb96b15`, where a box waits
for a lagging task's next version. Then every scenario ran once at `92e40ff` with seed 21, and none reported a violation.

| Scenario | Seconds | Receipts | Versions | Suspensions | Longest lag, s | Note |
| --- | --- | --- | --- | --- | --- | --- |
| `three` | 168 | 2,012 | 658 | 0 | 2.7 | |
| `five` | 166 | 2,612 | 716 | 0 | 4.6 | |
| `aggregation` | 244 | 2,116 | 435 | 0 | 11.5 | |
| `share` | 647 | 2,373 | 199 | 0 | 1.9 | Worst shares 0.926, 0.927, 0.983 and 0.988; 186 leases expired |
| `operations` | 148 | 1,803 | 538 | 472 | 2.8 | |
| `rejoin` | 90 | 1,734 | 518 | 244 | 4.1 | |
| `gateways` | 277 | 5,659 | 1,222 | 1,095 | 2.3 | 1,550 sums |
| `suspension` | 118 | 176 | 44 | 134 | 0.1 | |

`share` still has 8% fewer receipts than under the earlier scheduler. An expired lease counts as device time, so the shares do not show that.

| Later change to a test | Verdict |
| --- | --- |
| `test_lost_leases.py` | It has the four old limits again. Three are strict expected failures, so the scheduler does not meet them. |
| `plant_over_lease` | As strict: one extra slot is a smaller violation than the old one. |
| The deterministic cluster's clocks | No assertion changed, and 20 seeds gave the same totals twice. The takeover's allowance for a snapshot is 0 there. |
| `test_cluster_preemption.py` | The same assertions, on boxes that cannot suspend, as before. |
| `test_cluster_split.py`, `test_arbitrary_input.py`, `test_worker_link.py`, `test_sessions.py`, the dispatch tests | As strict. A scheduler's exception still fails a test, through `forbid_scheduler_failures`. |
| The tampered ticket in `test_box_protocol.py` | It now alters the signature and not the payload. One HMAC comparison refuses both. |
| `test_credits.py` | New. Its rate limits would miss an excess of under 25%, and it accepts a share of 0.7 or 0.8 of the others' in a shortage. |

## The check of congested gateways and real agents

An eighth model, which wrote none of the product, reviewed the servers' and the agent's changes in `97f0fb9..b9fc3fe`, and added two
scenarios. It read only the parts of the scheduler's changes that a failure led to. The machine's load was 25 to 120 on 32 cores.

| Promise | Source | Checked by |
| --- | --- | --- |
| Sums that wait for a slow link grow, and still count once and keep `min_sum_size` | gateways.md | `congestion`: two gateways at each of two sites, with 1 MB/s up and 5 MB of memory |
| A real agent's receipt is in one version, and its rejection in none, also after it sends an update again | Promise 1 | `agents`: `check_receipts` |
| A box adds what rounding dropped to its next update | aggregation.md | `check_error_feedback`: every prefix of a box's updates is within one spacing of the exact total |
| The agent clips a private update | privacy.md | `check_clipping` |
| Only approving sites run a bundle, and the manifest names it | bundles.md | `check_bundles` |
| An evaluation is of its own version, also when a gateway pools it | researcher.md, gateways.md | `check_evaluations` |

Each of the five new checks failed on a damaged record, in a scratch script. In an instrumented run of `congestion`, 130 batches grew while they waited.
With a link that was as slow in both directions, only 15 did, because the models arrived late.

Not covered: the rate of a borrowed uplink (the agents borrow, and nothing measures it), an agent's restart, a revoked approval, `check_sums`
with real agents, a restore into a new cluster, a gateway that loses its identity, and power loss.

### What it found

No run lost, repeated or miscomputed an update. Two defects stalled a task.

| Defect | Found by | Resolution |
| --- | --- | --- |
| A cut-off gateway kept its boxes from a task until 120 s past their leases' deadline, even with rounds of 4 s and a second gateway. | `agents`, seed 100, timed out | The wait is at most the lease's duration. |
| The scheduler had begun to count uploads without a receipt toward a round's minimum. If they were too few for `min_sum_size`, an overdue synchronous round got no further lease until the gateway dropped them, 600 s later. | The first fix moved a deterministic seed onto it, and `agents` timed out again. Without any fix, 3 of 80 seeds stalled, against 0 of 160 at `97f0fb9`. | An overdue round stops counting an upload at its deadline. |

`make test` runs only 20 seeds with gateways, and the first that stalled was 24. After the fixes, seeds 1000-1399 and 2000-2299 passed.

The first run of `congestion` also timed out, through its own design: a task needed six boxes, and only two had no gateway. The independent
boxes never send an update again, so paused gateways held the others. It now has six such boxes, like `gateways`.

### Runs after the fixes

None reported a violation, and none was retried.

| Commit | Scenario, seed | Seconds | Receipts | Versions | Longest lag, s | Note |
| --- | --- | --- | --- | --- | --- | --- |
| `91eb249` | `three`, 61 | 211 | 2,370 | 723 | 4.1 | |
| `91eb249` | `five`, 61 | 170 | 2,264 | 663 | 2.5 | |
| `91eb249` | `aggregation`, 61 | 301 | 2,290 | 502 | 10.4 | |
| `91eb249` | `share`, 61 | 649 | 2,475 | 199 | 0.2 | Worst shares 0.922, 0.924, 1.014, 1.053 |
| `91eb249` | `suspension`, 61 | 129 | 167 | 42 | 0.2 | |
| `91eb249` | `gateways`, 61 | 317 | 5,363 | 1,263 | 2.3 | 1,217 sums |
| `91eb249` | `congestion`, 61 | 284 | 3,446 | 328 | 1.7 | 327 sums |
| `2422ac1` | `operations`, 61 | 127 | 1,585 | 479 | 2.6 | |
| `2422ac1` | `rejoin`, 61 | 107 | 1,978 | 604 | 4.4 | |
| `2422ac1` | `agents`, 61 | 231 | 1,503 | 220 | 2.2 | |
| `8f44a70` | `three`, 62 | 176 | 2,191 | 663 | 4.1 | |
| `8f44a70` | `five`, 62 | 197 | 2,652 | 784 | 5.8 | |
| `8f44a70` | `aggregation`, 62 | 278 | 1,918 | 423 | 11.6 | |
| `8f44a70` | `share`, 62 | 651 | 2,495 | 199 | 2.1 | Worst shares 0.927, 0.934, 1.020, 1.055 |
| `8f44a70` | `suspension`, 62 | 115 | 154 | 39 | 0.1 | |
| `8f44a70` | `gateways`, 62 | 416 | 5,766 | 1,433 | 2.1 | 1,627 sums |
| `8f44a70` | `congestion`, 62 | 272 | 3,037 | 320 | 2.3 | 325 sums |
| `8f44a70` | `operations`, 62 | 151 | 1,828 | 543 | 3.6 | |
| `8f44a70` | `rejoin`, 62 | 109 | 1,860 | 588 | 3.6 | |
| `8f44a70` | `agents`, 62 | 249 | 1,665 | 234 | 1.9 | |
| `b9fc3fe` | `three`, 63 | 203 | 2,598 | 745 | 2.4 | |
| `b9fc3fe` | `congestion`, 63 | 241 | 3,699 | 294 | 1.5 | 373 sums |
| `b9fc3fe` | `agents`, 63 | 232 | 1,541 | 222 | 1.9 | |

Two small changes followed: to the routing of a job's first leases, and to the size of TLS reads. At `f23b139`, all ten scenarios then ran once with seed 64,
with 21,608 receipts, no violation and a worst share of 0.916.

A rolling upgrade from `d384105` to `8f44a70`, under the release's agents and SDK, ran with the leader first and with it last. Each had a revocation after
every node and a restore at the end. None of the 230 and 269 receipts was missing, and the recomputed versions were right.

### The changed tests

| Test | Verdict |
| --- | --- |
| `deterministic/gateway.py` | As strict: only its stubs follow the sum writer. Its sums have no size, so they never wait for memory; `congestion` covers that. |
| `gateway/test_rules.py` | As strict. Two expected holds are 14 s shorter, because the addition now counts in every round and has the margin. The tolerance is the same. |
| `leadership/test_pools.py` | As strict. The busy gateway now has a queue, without which the test would not reach the fallback. |
| `api/test_link_pacing.py` | **A limit doubled,** with the design: frames of many links may be 200 ms apart, not 100 ms. The test requires exactly that value. |
| `test_lost_leases.py`, `scheduling/test_policy.py` | Stricter. Two expected failures now pass and moved. The slow uplink may lose 20 leases in all, not 25, but its limit of 5 revocations is gone. Slow hospitals have a new limit of 2.5% revoked. |
| `storage/test_replication.py`, `gateway/test_rights.py`, `gateway/test_overload.py` | Stricter: an unaligned size, direct I/O, and more assertions. |
| `faults/test_failed_worker.py`, `test_aggregation_credits.py`, `test_bundles.py`, `scheduling/test_rules.py`, `test_roles.py` | As strict: helpers moved or were renamed, and a fixture and a route were added. |

## The check of the new features with real agents

Another model, which wrote none of the product before its fixes below, listed the promises from the manual before it read the source.

| Promise | Source | Checked by |
| --- | --- | --- |
| A receipt's update is once in each of its tasks, or pending; a rejected one in none | Promise 1 | The agents' logs against the manifests |
| A version is the aggregation of its manifest: staleness, local work, optimizers, statistics, integers, merged trunks and the rounding's residual | aggregation.md | A float64 reference that runs freely from version 0 |
| Versions are gapless, immutable and linearizable; the minimum and `min_sites` hold; a minority does nothing | Promises 2, 4, 5 | A reader on each coordinator, and the existing checks |
| Capacity and share | Promise 3 | Only the existing scenarios |
| A trainer gets exactly its version or keyframe, through patches, frozen tensors and a deleted namesake's cache | aggregation.md, researcher.md | Each tensor's checksum in every call |
| Local tensors persist, pass to a fork, and enter no version | researcher.md | A counter in them |
| Private updates are clipped, each version has new noise of the stated size, and a restore spends the budget | privacy.md | The noise's statistics; a fork after the restore |
| A backup has every update acknowledged before it, with residuals and moments, also in S3 after `prune` | deployment.md | The reference continues through each restore |
| No training that ends under a pause, a withdrawal or closed hours counts, also through a move, a failover or a restore | sites.md, cells.md | The trainers' times |
| A quota refuses growth, survives a failover and stops no round | usage.md | Submissions, forks, changes and pins over it, with two cells |
| An evaluation and its arrays count each box once; a fork continues its parent's state | researcher.md, statistics.md, experiments.md | Each box's own loss, and a one-hot array |
| Agents and the CLI of `9d0441e` work, and such agents get no lease that needs a new feature | CHANGELOG.md | Those agents beside new ones; that CLI's pull of every task |
| The counts of the API and the dashboard add up the cells | cells.md | The manifests' counts; the pages in Chromium, once |
| Training continues through a rotation of the authorities | operations.md | One run of 22 minutes that restarted no box or gateway |

### Method

Four to six real agents ran a trainer whose delta is seeded noise for each task, box and base version. It logged every call. The tasks retained 8 or 30 versions, so
deletions ran too, and a reader pulled each version in time. Faults, operations and readers were those of `tests/independent`. The trainer and its
reference were scratch scripts, and are not in the repository; the scenario `short_rounds` is.

At a low rate, the rounding noise of a `quantized` task exceeds one update. But the updates are nearly orthogonal, so the exact last version's error can be
projected on each. The limit is 6 deviations, and a lost update would give 8 to 300. In a private task it would give only 2 to 13, so there the check can miss one.
A dropped entry, a repeated one and a subtracted update were each reported.

### What it found

No run lost or repeated an update. Each defect's test failed before its fix.

| Defect | Found by | Resolution |
| --- | --- | --- |
| In a task with only `min_work_fraction`, a trainer that rounds the fraction to whole epochs had its full delta divided by the grant. It got 2.4 times the weight of the same trainer on an agent of `9d0441e`. | A real cluster with both agents | The read counts only with `max_work_fraction`, which no released task has. An exact reader loses its normalization there, as in that release. |
| A trainer that looped over `iterate_steps` in a subprocess did 3 times the work and counted as 1. The shortened manual had lost the warning. | Comparing the manuals | The subprocess returns its counts through a file. Treating a pickled context as read would have missed forks, and misjudged a `DataLoader`'s workers. |
| A restarted agent did not wait for its earlier receipt, so with a silent worker its next `int8` update carried an outdated residual. | An open lead, with a scripted worker | It waits, as for its own process's updates. |
| `keyframe_steps` omitted a large tensor that training left unchanged, although the first round received it rounded. The versions were right. | The checksums | It lists every rounded tensor. |
| The manual and the status said that only a cell with sites delays rounds. So does one whose sites have moved away. | Pausing such a cell for 25 s | The texts say so. The behaviour is unchanged. |

The shortened manual had also lost five statements, on site rules, error feedback, rounded versions and local tensors. They are back.

### Wrong guesses, and the check's own errors

- I expected rounds with one commit to break a backup or the noise. About 280 private versions with one commit, and four restores among such rounds, were right.
- A cut link seemed to stall tasks for up to 50 s. The versions had no gap over 10 s: the harness read through the cut-off coordinator.
- The tolerance for 16-bit updates was 1e-4, which momentum exceeded twice, with 1.3e-4 at most. In that run every update's coefficient was right within 0.012%. It is now 5e-4.
- A cancelled task's last version is rounded, which shrinks its noise and its last updates. The projection and the variance now judge only exact versions.
- The reference took a merged `fedavgm` job's staleness from a head's weights, not the trunk's.
- One run failed a second node before the first had rejoined, and waited, as documented. Another gave boxes 40 s to renew, where they check every 60 s.
- `/v1/sites` adds a deleted namesake's updates to a task's count, as in `9d0441e`.

### Runs

Between `72a84853` and `05fe3d7b`, 19 runs with real agents had 24,398 receipts and 6,674 versions, and eight scenarios of `tests/independent` had 15,834 receipts. They showed only what is listed above.
The worst shares of `share` at `05fe3d7b`, with seed 13, were 0.935, 0.937, 0.988 and 1.014.

The repeat at `aa31ccae`, with seed 21, ran three clusters at a time on four cores, at a machine load of 60 to 87. No run reported a violation.

| Run | Seconds | Receipts | Versions | Covers |
| --- | --- | --- | --- | --- |
| One commit | 580 | 2,159 | 628 | 277 such versions, 73 of them private; forks; restores from a directory and S3 |
| Mixed agents | 389 | 1,242 | 509 | Quantized, elastic, frozen and local tensors; a rolling restart; a restore |
| Partitions | 266 | 867 | 237 | Full, one-way and single-link cuts; no quorum for 7 to 24 s |
| Slow links | 327 | 80 | 20 | Kills of nodes, a gateway and agents, and damaged spools, during long transfers |
| `three` | 438 | 1,579 | 570 | 19 faults, with capacity |
| Merged families | 454 | 654 | 255 | Packed sums, splits, a move and a restore, with two cells |

Three runs with two cells gave no verdict, because their reader missed a version before its deletion. Two misses followed a node's failure. On those cores a pull with a killed leader took 0.26 s, and 1.1 s
at most, which is too slow for those tasks' versions; the reader's own errors were not logged. The one with packed sums was not repeated, and these were stopped unfinished: cells with site rules and quotas; `min_sum_size`.

Not covered: zones, demotion, the rotation and the share at `aa31ccae`; five coordinators; several workers on a node; models over 2 MB; bundles, GPUs and `min_boxes`; `train_merged`; the
amounts of a quota and of the usage account; what leaves a box; a real power loss.
