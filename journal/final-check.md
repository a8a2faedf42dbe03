# The last independent check

A tester, a model that wrote none of the code, checked `1be40c1a` on six cores of a busy machine. No record showed a lost or repeated update, or a wrong model.
The share held on the consortium workload, and was missed in both runs with very short leases.

## Recorded runs

Each run had 3 nodes in one or two cells, 3 gateways, and 10 real agents at 4 sites, one of them with `min_sum_size`. Clients submitted, forked, changed, split, paused and cancelled
tasks, and moved and withdrew sites. Meanwhile nodes, gateways and boxes were killed, paused, cut off, and restarted with old or empty disks.
The checker is an earlier tester's, extended to private, frozen, local and elastic tasks, and is not in the repository. It detected all nine kinds of damage that were made to a passing record.

| Run | Tasks | Faults | Receipts | Recomputed versions | Result |
| --- | --- | --- | --- | --- | --- |
| The earlier checker, two cells | 21 | 29 | 808 | 214 | Passed |
| Control without faults or private tasks | 12 | 0 | 474 | 93 | Passed, once the checker allowed the documented `no_local_tensors` |
| All four kinds of task, two cells | 8 | 33 | 428 | 56 | Passed |
| The same, one cell | 21 | 39 | 593 | 174 | Passed |
| `min_sum_size` turned on under load | 17 | 36 | 625 | 139 | Passed |
| Site moves and 60 kB of `config` | 9 | 32 | 306 | 65 | One submission timed out; see [Finds](#finds) |
| That seed with a longer client timeout | 23 | 39 | 792 | 198 | Passed |
| `min_sum_size = 3`, mostly local and frozen tensors | 21 | 27 | 780 | 145 | Passed |

One change to the source followed, the fix of 16.129. Another tester, a model, repeated the check on `096dcbb7` with two runs, of two cells and of five nodes. Both passed, with 52 faults, 1,278 receipts and 269 recomputed versions.

## The share

`lomara bench faults` ran with `--fault` for `kill`, `pause`, `partition`, `wipe` and `rollback` of the `leader` and a `follower`. It kept its five other promises in each run.

| Arguments | Cores | Faults | Leases | Recomputed versions | Worst share |
| --- | --- | --- | --- | --- | --- |
| `--seconds 720 --seed 78` | 2, saturated | 61 | 49,988 | 1,112 | **0.724** |
| `--seconds 630 --seed 78 --fleet-scale 0.5 --size-scale 0.1` | 3, nearly saturated | 89 | 31,424 | 1,058 | **0.848** |
| `consortium --seconds 380 --time-scale 2 --seed 79 --fleet-scale 0.1 --size-scale 0.002` | 3 | 50 | 16,162 | 65 | 0.949 |

The tester stopped four more runs without a verdict: three that it had started on the same cores, and one whose faults would have left the share unjudged.

## Promises

- **Checked:** each acknowledged update in exactly one version and in time; gapless versions and linearizable reads; the minimum of boxes and sites; a cut-off minority; capacity; the share;
  weights, optimizers, statistics and FedNova's formula; merges and splits; evaluations, arrays and `best`; changes, forks, withdrawals and the quota; the members of pooled sums;
  unchanged frozen tensors; each box's latest local tensors; and a private task's clipping, noise and budget.
- **Not checked:** power loss, full or corrupt disks, clock jumps, zones, five nodes, backups, upgrades, certificates, access control, connectors, full size, and the share of real agents.
  Lossy encodings were checked only within a tolerance, and the noise of `quantized` private tasks not at all. The noise was small (ε up to 9,500), so that a lost update would show.

## Finds

No new bug was confirmed.

- **The share.** In both runs of the workload `faults`, the three tasks with leases of 0.5 to 1 s at `max_leases` missed it. That matches [K15](open-bugs.md), with a fault every 7 to 12 s and too few cores.
  In the second run, one of them held 7.2 of its 10 leases during faults, and 9.2 from 4 s after them. No run without faults, or with ample cores, separated the causes.
- **Lead: late receipts.** In the `consortium` run, online boxes waited 257 workload seconds for a receipt at the 99th percentile, and at most 847, with a median of 7.
  The run's drain is included, and its history was not kept, so the cause is unknown.
- **Lead: slow private submissions.** Planning a budget of ε = 9,500 takes 0.8 s of CPU time, but 9 s on saturated cores. A client that retried every 12 s needed up to 136 s, and once gave up after 200 s.
  Each retry probably starts the computation again. With a timeout of 60 s the same seed passed, and ε = 8 took 3 s.
- **Lead: a slow interrupt.** One `lomara bench faults` on saturated cores took about 30 s to exit after SIGINT.
