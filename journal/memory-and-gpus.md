# Memory and GPUs as resources

## The problem

A box declared slots, cores and link rates. Two leases that each needed most of its memory could run together, and
both leases on a box with two GPUs trained on `cuda:0`.

## The rule

A stopped process keeps its memory and its GPU memory, so a lease reserves both from its grant to its release.

| Option | Result |
| --- | --- |
| Subtract held leases' amounts from the box before each decision | Simple, but a starving task could never take a GPU from a long lease: the revocation logic sees only what `Packing` lets it displace. Not built. |
| Count them in `Packing`, and let `can_wait` refuse a suspension that keeps too much | Chosen. A refused suspension falls through to the existing revocation rules. |

## What went wrong first

With 20 boxes of four slots and one GPU, a task with 3 s leases beside one with 60 s leases had a worst share of 0.73. On
one-slot boxes it had 0.97. With slots to spare, the less valuable task was still offered and became a challenger, and a
decision with a challenger queues no successor. So the short leases lost their queued grants.

| Change | Worst share |
| --- | --- |
| None | 0.73 |
| Keep a GPU idle for a job's next version, as a box without suspension keeps a slot | 0.73. Removed |
| No challenger unless it outbids a holder of the resource, except under its floor | 0.71 |
| The same without that exception | 0.95. Kept |

Of 18 random workloads (60 to 120 boxes, 3 to 7 tasks, leases of 5 to 100 s, dropouts), 16 kept 0.90, and the others had 0.86
and 0.84. None broke a capacity. A task that arrives while 200 s leases hold every GPU gets 0.89, exactly as on one-slot boxes
that cannot suspend.

## Boxes that declare no GPUs

Hiding their GPUs would have broken every site that trains on one today. They keep all devices visible, and the agent rotates
`CUDA_VISIBLE_DEVICES` so that the least used comes first. Detecting memory and GPUs was rejected: a site offers a part of its
machine, and an earlier cluster refuses unknown keys in a capacity.
