# An evaluation is a lease with one result

## Problem

An evaluation was a side message of a training lease, for the latest version only. Nothing could replace a lost one after the
next publication, so each way to lose one got a remedy: scopes, receipts and repetition on the box, repetition and draining on the
worker, files and forwarding on the gateway, and pools with seven fields of `Version` on the leader. Ten bugs were still open.

## Decision

Demand is derived: the panel, less the committed results, less what is leased or held. A review recomputes it twice a second.
A loss needs no code of its own, and a box sends each result once.

| Question | Chosen | Rejected, on paper |
| --- | --- | --- |
| Transport | The documented `evaluation` message. Its commit decides the lease. | An upload without tensors: released clients need the message anyway, so there would be two paths. |
| Merged jobs | One task and its own model for each lease. | The merged model: it is deleted at the next publication, and a split divides its results. The cost is one download for each member. |
| `min_sum_size` | The lease ends when a worker has the values. The leader reserves the mean's boxes, and one worker then collects them. | Keeping the lease open, as for an update: box A's held update would wait for box B, whose held evaluation waits for A. |
| Several gateway workers | One idempotent request, which fixes each result's mean. | Moving boxes to one worker: a released agent cannot be directed. |
| A lost mean | Exactly the same boxes evaluate again. | Any k boxes: `evaluate` is usually deterministic, so two means that differ in one box reveal it, even from new leases. |

## Measurements

Real processes on three cores, three agents, two of them released. 20 versions of 0.1 s of training, each evaluated by all three boxes, which every round needs.
The runs of one program were consecutive.

| | Without evaluation | With evaluation |
| --- | --- | --- |
| `9d0441e` | 3.8 s | 3.7, 4.0, 3.7 s |
| Evaluation leases | 4.2 s | 5.9, 5.6, 5.7 s |

So a round that needs its evaluating boxes takes about 80 ms longer: one more grant and release. With an `evaluate` that always
raises, the 20 versions took 4.3 s and 9 failed leases. With one that hangs, and `round_seconds = 1`, they took 13.7 s.

Five agents, three of them behind a gateway with two workers and `min_sum_size = 2`, ran 30 versions through three kills of the gateway
and three of the leader. All 31 versions had five results and the exact loss.

The simulated consortium, 12,000 boxes for 1,500 s, one run each:

| `evaluation_box_count` of every task | Worst share | Useful share | Updates an hour | Complete versions of the first 1,200 s | CPU of the simulation |
| --- | --- | --- | --- | --- | --- |
| 0 | 0.967 | 0.953 | 50,683 | | 86 s |
| 100 | 0.967 | 0.949 | 50,523 | 96 of 96 | 145 s |

In a profile with 1,200 boxes, refreshing the panels took half of the reviews' time.

## What failed

- "A box trains first until it has trained again" passed every test with three boxes, and completed 31 of the consortium's 96 versions:
  a box there trains a given task only rarely. The budget now refills with time.
- Dropping the newest version from a full backlog evaluated versions 0 to 8 and 60 of a fast task's 60, which is useless for
  choosing the best. The backlog is now thinned where it is densest.
- Closing a version once no member lacked it lost the backlog while a site was paused, since the panel was then empty. It also
  closed versions between a box's third failure and the panel's next selection.
- A split left each group with the whole job's count of running leases, although an evaluation lease stays with only one.
