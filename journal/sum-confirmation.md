# Enforcing `min_sum_size` at the site

## The problem

A gateway kept each *lease* in one sum. But the cluster leases a version again whenever a sum gets no receipt, and deterministic training then gives the same update under a new lease.
Three honest causes each gave the sums {0, 1, 2} and {0, 1}: a refusal, a change of the task, and a gateway's crash ([12.1](bugs/bug-12.1-sum-trained-again.md)). So the rule must hold for boxes, by task and base version.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| The leader keeps the boxes out of that version | The site would depend on the cluster, and a task with one site would stop at its first lost sum. |
| A record on the gateway alone | A gateway cannot detect its old disk, and does not see another gateway's sums. It remains as the protection for earlier agents. |
| A box records that it *uploaded*, and learns the members afterwards | After a gateway's loss the box cannot tell a held update from a sent one, so it must assume the worst. Updates are held for up to 150 s and sent in seconds, so nearly every crash would exclude the site from that version. The script of 13.10 could never publish. |
| Fixing a sum's candidates at the grant | The same uncertainty, and one failed lease would void its whole group. It also needs the leader to grant a site's boxes together. |
| **A box confirms the members before the sum leaves** | Chosen. A box without a record knows that its update never left. |

## The design

The gateway reserves the members with the leader, proposes them to the boxes, records them itself, and only then sends. A box accepts one group for each task and version.

- **The leader comes first.** It can defer a sum every 0.8 s for minutes. With the boxes first, a crash would usually find them bound to a group that was too small for the round.
- **A proposal can be withdrawn,** since one dead box would otherwise bind all the others to a group that cannot be completed. Only the process that proposed it knows that nothing was sent.
  A record becomes final when another lease declares it: a paused gateway could otherwise withdraw it after a second gateway had relied on it.
- **The box polls.** Its control connection may be to another worker, and earlier agents cannot decode a new message. Each request declares the box's records, so a restarted gateway needs no state, and the request after a proposal is the confirmation.
  A poll ends after 2 s, so a dead box is known before the send time instead of delaying the sum.
- **Weights are part of the group.** `max_sample_count` can change between two sums, and 10a + 10b minus 10a + 5b is b. A trainer whose sample count varies therefore cannot repeat a sum.
- **The record is an SQLite file,** because a gateway's workers need one atomic check and insertion among processes.
- **The leader keeps no groups.** A gateway reports `SumIncomplete`, so that the scheduler leases other boxes and the status names the missing one. Safety needs neither, so it does not wait for format 5.

## Measurements

Real processes, with three agents, `min_sum_size = 2` and rounds of 20 s. The gateway was killed as its sum left, and returned without `held/` and `sums/`. The third box was stopped.

| Then | Result |
| --- | --- |
| Nothing | The task's stall named the missing box after 38 s |
| That box returned | The same three boxes repeated the sum, and version 1 came after 3 s |
| Two other boxes joined | They formed their own sum, and version 1 came after 4 s |
| That box returned, with agents of 0.5.0 and the gateway's `sums/` kept | As with current agents, after 2 s |

On a loaded machine, a box that was killed or paused just before its sum delayed the others' receipts by 4.3 s, where release 0.5.0 took 0.3 s and counted that box. Such a delay can make a round's last sum stale.
A box that restarted within 8 s still entered its sum. Current agents also trained behind a gateway and a cluster of 0.5.0.

Seeded runs use the production gateway, ledgers and confirmation, with faults just after a sum has left: `POOLED=1 python -m deterministic.gateway_cluster 0 N`. The earlier code sent overlapping sums in 10 of seeds 0 to 39, and the new code in none of seeds 0 to 119.

## What went wrong

- The seeded runs' check of overlapping sums could not fail by itself: the gateway caught its `AssertionError` and sent the sum again. My first run on the old code showed 8 stalls in 120 seeds and no overlap, and I took them for 13.10. The three that I traced were overlaps.
- My first version waited a minute for the absent member of a restored group, which already had its rejection from another worker (1 of 120 seeds). The leader now excludes it first.
- After a split, two members of a repetition held the merged model and the third a group's, so each waited for the others (1 of 120 seeds). The leader now revokes such leases at the end of the round.

## Rounded updates

I expected the lead about `int8` to need the scales. It does not: the most frequent differences between a group's 1,024 sums give both ([16.14](bugs/bug-16.14-rounded-sum-shows-members.md)).

| Values of one of two updates recovered exactly, 5 seeds for each of 4 pairs of weights | Exact sum | Dithered |
| --- | --- | --- |
| `int8`, from the sum alone | 100% in 19 of 20 | Up to 1% |
| `bfloat16`, with unequal weights | 65% to 95% | 0% |

Rounding the sum was rejected. It can exceed the members' norms, which the cluster refuses, and it breaks a private task's bound on one box.
Commit `a61d7083` instead gave the four heaviest members noise of one rounding step, scaled back to each one's norm, with the results above.
I removed it again: a version was then no longer the exact aggregation of its manifest, and the independent check found one off by 0.0019. I had run only the gateway's tests before it went in.

Such a site is now leased `native` updates, and its gateway rejects others, as it does coarse `quantized` ones. That is exact, and the sum on the wide-area link is float32 anyway. It does not help a 16-bit model.
It applies below a `min_sum_size` of 8. That bound is an estimate, not a measurement: eight values of 3 bits each fill the 24 bits of a sum.

The scheduler learns the larger upload from each box's first lease. With two real agents, 4 MB updates and rounds of 5 s, no lease expired at 4 Mbit/s. At 1.5 Mbit/s each box's first lease did, and versions then came every 22 s.

## Dither by value

The first dither followed the model's dtype, and missed every other way to reach a grid ([16.67](bugs/bug-16.67-narrow-training-shows-members.md), [16.69](bugs/bug-16.69-undithered-held-updates.md)).
`protocol/tensors/dither.py` now takes about 1,000 changed values of each tensor, and finds the coarsest floating-point dtype that holds 90% of them. The box adds that dtype's noise, and the gateway runs the same test on base + delta.

Two boxes trained a float32 transformer layer with five steps of PyTorch's SGD, and returned float32. The table has the changed values of one box that a search of the grid recovered exactly from a sum with weights 317 and 1,209, in one run each.

| Trained in | Dither by the model's dtype | By value |
| --- | --- | --- |
| bfloat16 | 99.2% | 4.2% |
| float16 | 98.5% | 2.5% |
| float32, rate 0.0001 | 91.1% | 0.2% |
| float32, rate 0.1 | 0.0% | 0.0% |

I had expected plain float32 to be safe. It is not if a change is below about 2¹² spacings of its value, as in fine-tuning.

| CPU seconds for 25 million parameters, three runs on a busy machine | Before | After |
| --- | --- | --- |
| The box's encoding, float32 | 0.03 to 0.26 | 0.43 to 0.58 |
| The box's encoding, bfloat16 | 0.45 to 0.58 | 0.57 to 0.80 |
| The gateway's test, without reading the update | None | 0.04 to 0.09 |

- Every dtype holds 0.5 or a count, and noise would make those wrong. So a dtype that no tensor declares needs evidence: distinct values that are not integers and use its last bit, with 32 significant bits together. One tensor's evidence covers the update's small tensors.
- A mean of three members is on no binary grid, so a merged trunk is dithered by member.
- The seed covers the whole update. With one for each block, a reader could have computed the noise of each candidate for a scalar.
- Rejecting every lease that began before the rule failed the test of [7.232](bugs/bug-7.232-first-gateway-and-running-leases.md). The gateway now accepts such an update if its values are exact, since dither would not change it. A really trained one is rejected.
- Rejected on paper: a flag in the upload, which would refuse every earlier agent and client; and noise relative to the delta, which hides a coarse grid only if it is as large as the signal.
- Open: the noise of float32 is rounded away in base + delta, so the gateway cannot tell whether an agent of 0.5.0 omitted it. A trainer's own grid, such as that of sign-based steps, is like an integer's: noise that hides it changes the result.

## Short rounds

With rounds shorter than leases, updates were dropped for lack of a partner on their version ([13.15](bugs/bug-13.15-pooled-updates-dropped.md)). A box gets its next lease only after its answer, so the gateway can align boxes without the leader.
It keeps back as many updates as the running leases need for their own sum, and delays a rejection until another box starts or is rejected too.

Simulated: `min_sum_size = 2`, leases of about 3 s (log-normal, 5% failing), rounds of 1 s, three seeds of 120 s.

| Boxes at the site + elsewhere | Receipts / dropped, before | After | Versions, before and after |
| --- | --- | --- | --- |
| 2 + 0 | 102 / 0 | 102 / 0 | 54, 54 |
| 3 + 0 | 122 / 49 | 136 / 13 | 63, 54 |
| 4 + 0 | 180 / 37 | 173 / 13 | 92, 81 |
| 2 + 2 | 96 / 26 | 108 / 14 | 200, 211 |
| 3 + 2 | 98 / 78 | 114 / 22 | 191, 191 |
| 4 + 2 | 148 / 55 | 168 / 22 | 213, 215 |

The two rules were not measured apart. Dropping none would need leases of an earlier version, which changes the state machine.
