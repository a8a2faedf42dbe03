# Differential privacy

## Problem

A tenant could publish one named box's update, with `min_updates = 1`. Hospitals need a bound on what
any published value reveals. The options below were judged on paper unless they have a figure.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Neighbouring data sets | One box's data is replaced: sensitivity 2 × `clip_norm`. | Adding or removing a box halves the noise, but manifests publish who took part, and one changed patient can move an update across the whole ball. |
| A box with several updates in a version | The noise grows with the largest weight of one box. Every version then costs the same, so the budget is a version number, fixed at submission. | Charging such a version more makes the last version unpredictable, and strands acknowledged updates. Accounting for each box is tighter, but a box can enrol again under another name. |
| Accountant | OpenDP, with Gaussian composition under zCDP. It is within 15% of the exact Gaussian bound in the tests. | Google's `dp-accounting` 0.6 is exact, but requires `attrs<24`, which conflicts with our pins. Opacus needs PyTorch on servers. |
| Where it runs | At submission, in a thread. The state stores a table of epsilons. | One call takes 3 ms and the import 0.2 s, too long for the leader's loop, and replicas must not depend on a library's version. |
| Noise through a failover | Fresh noise in each merge; the commit publishes only the first result. | Noise derived from a secret and the round makes repeated merges equal, but whoever obtains the secret can later subtract it. |
| Sampler | `os.urandom`, the inverse normal CDF in float64, two samples summed, then rounding to the sum's dtype. | NumPy's generators are predictable. OpenDP's exact sampler was not tried on models of 50 million elements. Ours has no proof against floating-point attacks. |
| Metrics | None. | Noisy metrics need their own clipping range and part of the budget. |

## What nearly undid it

- A restore rewinds the version number, so the same budget could be spent twice, and a sealed round
  would be merged again with other noise. A restore now finishes every private task.
- A worker of the earlier release ignores the new field of a merge order, and would publish the exact
  mean during a rolling upgrade. The result must state that it has noise.
- A task could lease a strict site's box and then lower `min_updates`. The round keeps the largest
  requirement of its contributors.
- An exception's class name and a rejection's norm were published.
- OpenDP reports an overflow for an epsilon above about 10,000, which the search for the last version
  reaches. That was a status 500 for any task with little noise.

Whether and when a box answers remains visible. Hiding it needs an update at a fixed time from every
leased box, also after a crash, and a broken trainer would then spend its budget on noise unnoticed.

The first settings tried for `benchmarks/privacy.py` are the published ones; they were not tuned.

## Accuracy

Softmax regression on the 1,797 handwritten digits of Alpaydin and Kaynak (UCI, as shipped with
scikit-learn), with 1,347 divided among the boxes and 450 held out. There are 20 synchronous versions with
every box, `clip_norm = 1` and `delta = 1e-6`. Each cell has the mean and standard deviation of held-out accuracy
over 5 splits, from `python benchmarks/privacy.py`, which runs the production arithmetic in one process.

| Boxes | ε = 1 | ε = 2 | ε = 4 | ε = 8 | ε = 16 | No privacy |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | 0.16 ± 0.03 | 0.31 ± 0.06 | 0.67 ± 0.05 | 0.84 ± 0.03 | 0.91 ± 0.01 | 0.94 ± 0.01 |
| 200 | 0.59 ± 0.07 | 0.81 ± 0.04 | 0.89 ± 0.01 | 0.91 ± 0.01 | 0.91 ± 0.02 | 0.93 ± 0.01 |
| 1,000 | 0.80 ± 0.01 | 0.85 ± 0.03 | 0.87 ± 0.01 | 0.87 ± 0.01 | 0.88 ± 0.02 | 0.91 ± 0.01 |

The noise on the mean falls with the number of boxes in a version, so `min_updates` is the setting that buys
accuracy. With 1,000 boxes, each has only one or two images, which limits the result even without noise.
