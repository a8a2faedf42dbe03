# Leads that nobody has reproduced or refuted

The testers, all models, had no time for these. None was repeated with a control.

## From reading a round's path

- A reducer stops an aggregation without a report when one of its sums is deleted. A backup delays deletions, so that of a reopened round's part could stop the next aggregation of the same part, which then waits for the order's 60 s.
- A task that lags because it waits for a gateway's spool may suspend or revoke another task's lease, and then get no grant.
- Whether a repetition gets a tenth of a busy uplink depends on its whole size, even if its worker has kept most of it. Two [receipts after a power loss](full-size-final.md#power-loss) took over 500 s.

## From models and simulations

- A node whose round trip to every other exceeds 0.2 s takes that for another program's queue, once its link budget has reached the least rate. In a modelled link with 0.25 s, one foreign burst of 4 s left the limit suspended for the remaining 270 s: the mean queue was 0.48 s instead of 0.24, at a higher rate. Up to 0.18 s, nothing changed.
- With `max_leases = 1` on three cells of busy boxes, a finished task's six remaining evaluations took 320 s. They took about as long before the new division of quotas.

## Seen once

- On a cluster with one worker, another tenant got no grant for 14 and 18 s in two runs, while two boxes downloaded a model of 2 GiB in turn. The worker's credits are the likely cause; that was not traced.
- A gateway whose file system was frozen for 50 s logged nothing until the thaw, so its event loop may have been blocked. Its mock boxes moved after their own timeout of 25 s, and no receipt was lost or doubled.
- Beside a flood of evaluations and after a failover, a finished task lacked evaluations for over 130 s in three runs, one of them before the window of evaluations. By the code, `record_run_time` charges a result's wait at its worker to the box's allowance. Charging the box's own time instead would take that wait from other tasks' shares.
- The leader changed 10 s after a clock jump of 105 days, on loaded cores.
- The script of 14.2 gave a share of 0.878 on a loaded machine, where device time was that low before its trigger. A repetition gave 0.93.
- At each `cell move` of its site, a gateway logs its worker's exit with status 0 as an error.
- A vanished leader stopped grants for 2.0, 2.1 and 3.3 s in one run on two overloaded cores, probably because reads of etcd stayed slow. Ten later ones took at most 1.82 s.
- Workers logged uvloop's "Fatal error on SSL protocol" three times during partitions, without another effect.
- With 300,000 boxes, pausing 200 tasks at once delayed their versions by 48 s, and the quorum was [lost twice without a fault](full-size.md#the-second-attempt).
  `lomara bench drive` then seems to have taken the status without a leader for an idle fleet, and ended its drain early.
- After a zone's loss at full size, two rounds waited 60 s behind additions that waited for a peer, and each new leader repeated three finished aggregations ([the table](where-the-time-goes.md#what-the-tables-say)).
- A real `national` run of 1,500 boxes on 8 cells missed the share for 34 of 200 tasks, on an overloaded machine.
- A real elastic synchronous workload had a share of 0.85, against 0.89 in simulation.
- One `backup prune` of an S3 store took 55 s under load.
- A cancelled member is still charged for inherited leases. Its sibling's `window_share` was 0.61 to 0.87 over 120 s.
- A grant's `commit_wall_time` fell while its task was stopped, probably a repeated grant with a new timestamp.
- On a loaded machine with two cells, repairs logged `cannot repair a copy` with `is not stored`. Probably those blobs had just been deleted; no task stalled, but neither run reached a verdict.
- Updates of 200 MB from 8 boxes were [14% slower](baseline.md#the-release) than at `9d0441e` in one series of three, and equal in another. No control isolates the cause.
- Boxes behind a revoked gateway are briefly listed as online.
- With round trips of 3.2 s between all aggregators, nothing is published. A cut-off site's first election takes 34 to 54 s.
- Tracebacks: uvloop's "handler is closed" during upgrades from `d384105`, a `RuntimeError` of a gateway that was stopped during a fetch, and "Fatal error on SSL protocol" under overload.
- When a stopped agent continued, its revoked lease overlapped the replacement by 0.3 s, one over `max_leases`. Another lease started at a paused site, and was revoked within 1 ms.
- Submitting a model of 1.1 to 2 GB changed the leader in 2 of 6 runs on a loaded machine, before admission was changed.
- The browser test with 200 tasks once had an error in its console, on an overloaded machine. Its text was not recorded; a refused read (429) is likely.
- `list_sites()` once omitted a connected site.
- At 10 Mbit/s between the coordinators, a lagging etcd member restarted empty.
- In a rolling upgrade, a task that was still running after the last node's restart kept the wrong `best` of version 4's rules. Probably the raise came later.

## From reading

- The fallback limit admits 100 boxes and 10 a second for each worker. If all gateways of 12,000 boxes fail, three workers need 390 s to admit them.
- Under another program's lasting queue, the link budget's least rate decays with the peak throughput, in a model to 20 kB/s. [Real runs](narrow-links.md#independent-tests) did not get there.
- The seeded clusters' probes never return `RESPONSIVE` or `CLOSED`, so no seed covers the longer wait for a leader that answers.
- The agent still creates a lease's files, and writes its model and the egress log, on its event loop. A stalled state disk therefore stops its heartbeats once a lease starts or ends.
- A gateway's copies of held updates from memory are not counted in its spool's budget.
- The blob ports have no check of the cell, so a shifted `--base-port` may reach another cell's worker.
- `--unset tensor_order` keeps the recorded order.
- A follower repeats an action after 3 s, while the abandoned one stays queued at the leader.
- `task compare` fetches each task's changes with their configs.
- A reconnecting box's hello waits behind its deferred evaluation.
- `PutBlob` names no cell, so a worker with outdated ports can store a copy in another cell's directory.
- `NewBlobFilter` trusts a node without a session after a snapshot is loaded, and copies that were stored after a drain began.
- A cell's leader of 0.5.0 makes `rotate finish` list its boxes as offline, and keeps 11.17.
- The fix of 16.26 does not repair a flipped bit in an etcd key.
- With `min_sum_size`, a crash together with changed weights can stall a task. The feasibility report ignores a site's `native` uploads.
- An upgraded agent whose trainer's interpreter has 0.5.0 fails each `int8` lease of a model with statistics, and says only `invalid_tensors`.
- `quantized` updates of hundreds of tiny tensors of different scales grew from 433 to 10,739 bytes.
- An NVFlare box with `NUM_STEPS_CURRENT_ROUND=0` has weight 1, as in NVFlare, and counts toward `min_updates`.
- The MLflow export and the dashboard lack the warning of 16.39.
- A trainer that hangs on a keyframe never makes the task drop it.
- A gateway's memory and files together may reach twice its spool's budget.
- Workload files have no `target_updates`, so `bench workload` and `bench faults` never reach a round with one commit.
- A submission does not name the sites of other cells that will withhold a metric.
- The timeout of a request for a subtotal follows the sums' stored size, which for packed sums omits their decoding. The reducer then adds them itself.
- After a split, inherited uploads are sized by one group's model.
- `replace --host` keeps the old `listen_host`, unless it is a loopback address: a real run changed that one.
- A restore with a clock that is behind writes a seed that counts as used. By the code, that also needs an outdated cluster directory and outdated `access.json` files.
- Repeated site pauses are repaid from other tasks' shares. A task's outlook omits its siblings' limits.
- `lomara verify` assumes that updates with the same site, tasks and base may share a sum.

## The hold of small updates

- A held update keeps its reservation, so a spool needs up to twice the leases' bytes instead of 1.2 times. A spool that limits updates of up to 1 MB was not run, and takes hundreds of leases for each worker.
- A lower `round_seconds` or a new `target_updates` does not end a hold, so one round can wait up to 60 s for updates that have arrived.

## Resolved leads

- Reproduced and open: tied head tensors (7.368).
- Reproduced and fixed: a zeroed tensor with a `work_fraction` (16.90), another server at a bulk address (16.91), a trainer's log on a stalled disk (16.92), the eviction of held evaluations (16.93), and a gateway's state after a restore (16.94).
- The seeded gateway now runs the real dither check, `Resolver` and withdrawal of superseded updates. Its stand-ins had hidden the wait for the model before an update can join a sum, the repetition of `Resolve`, and that withdrawal. Updates still have no values there.
- Reproduced on real processes, also on 92ef98a, and unchanged:
  - A sandboxed trainer without `network` can bind `127.0.0.1`, but not `localhost` or its host name. The sandbox has no `/etc/hosts`, and promises no network.
  - `task status` of d384105 fails on a task with `best_metric` or `privacy`, and names the key, as in 7.53. It works on a task without later keys, and so does `task list` beside them.
- Reproduced and fixed: a profile of an untrusted authority gets advice, `rotate start` names its wait, and `cluster members` names a refused certificate.
- Reproduced and fixed: `submit_tasks(zip(...))` (7.359), a restarted agent that did not wait for earlier receipts, and a [repeated upload that starved](inline-leases.md#a-repetition-that-starved).
- Reproduced, but no promise covers them: a pulled `Model` cannot be pickled, though its `to_numpy()` can. A first enrolment without a quorum exits; its error names the cause, and needlessly advises a proxy.
- Reproduced and changed: a paused worker's delay (13.15), and local tensors without a checksum (16.62).
- Refuted: an `acknowledged_count` of 1,238 against 1,242. The checker compared two successive reads of a task that had not settled, and the first showed 4 open updates.
- Refuted: frozen bfloat16 tensors that a trainer returns as float16, float32 or float64 pass the check that they are unchanged.
- No wrong result, by reading: a resumed bundle with a corrupt prefix fails its SHA-256 before it is stored. That costs one lease, and the next downloads it whole.
- Not reproduced: a coordinator that did not vote within 90 s of `cluster replace` and `cluster add`. In 36 replacements on a loaded machine, some during a demotion, it voted within 4.4 s. Once, another process took an added node's default ports before its start. The same race can stop another test's replacement, so the test now reserves them.
- Documented in `docs/deployment.md`, and not run: a task cannot continue from a backup that lacks its latest model.
- With a leader and its standby both paused, a passive follower loaded only after `max_failover_seconds`, and no version appeared for 25 s. A paused process still listens, so its report stays valid.
- A cell's coordinator that was stopping once logged "Task was destroyed but it is pending" for an HTTP handler, as an error. It had no other effect.
- In one of five runs with two cells, returning boxes and a killed leader, a node logged a traceback. That log was not kept, and every receipt was in exactly one manifest.
- The stall that [16.126](bugs/bug-16.126-query-of-a-forbidden-node.md) leaves is common: when a site of three boxes got its first gateway with `min_sum_size = 3`, two to four of six tasks published no further version, in each of four runs. Before that fix, four to six did not.

[The last independent check](final-check.md#finds) has further leads.
[open-bugs.md](open-bugs.md) lists the confirmed bugs.
