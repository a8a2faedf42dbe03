# One faulty box against a model

These are the designs of log formats 1 to 3. [Limits in the ticket](update-limits.md) replaced them.

## Problem

The default bounds come from the last round's medians, so updates on version 0 had almost none: a
norm of 100 times the model's, at a weight of 100,000. An integer could change by 2³² in any round.
In `test_one_box_corrupts_no_tensor_of_the_first_version`, the plain weighted mean would move the
weights by 90 where the correct boxes ask for 0.01, and a table of indices by 4 billion.

An update is added to a sum before its receipt and cannot leave it. The faulty box does not train,
so it arrives first, when there is nothing to compare it with. The options were judged on paper.

| Option | Drawback |
| --- | --- |
| Tighter initial bounds | They refuse correct updates: a first step can exceed the initial model's norm. |
| Running medians within the first round | Nearly all of its leases are granted before the first update. |
| Hold receipts until a median exists | Receipts would wait for other boxes, for minutes. |
| Equal weights in the first round | Version 1 would not be FedAvg for anyone. |
| The bounds of another task on the same dataset | They help only the sample count, and not a dataset's first task. |
| **Raise the divisor at the merge** | The round's correct updates shrink too, so the box can waste a round. |

The merge knows every norm and weight, and the manifest already lists its divisor. The rule runs in
every round, because updates on version 0 can enter later ones. Its first form bounded each update
by its own weight, which would have wasted a round for a large norm at a weight too small to matter.

## Integers

| Option | Drawback |
| --- | --- |
| A median for each tensor | 53 counters in a ResNet-50, in every update's log record. |
| One number for each update | The counters' change opens the bound on constant tables. |
| Two numbers (counters, tables), against the median | A correct change by a minority of the boxes is dropped. |
| **Two numbers, against the second-largest box** | Two colluding boxes pass. A correct change that one box alone makes is clipped. |

The mean usually rounds such a lone change away in any case. Both corrections are computed by the
leader from the sealed round and change no replicated state, so old logs replay as before.

## Derived bounds changed honest training

The bounds from the last round's medians were wrong in both directions. Steps of 1, 1 and 2 with
100,000, 200,000 and 900,000 samples gave 1.333, not 1.75. After a 100-fold jump in the learning
rate every update was refused, so no round published and the bound never moved. The cause is one:
a worker had to decide on an update alone, from the past. The options were judged on paper.

| Option | Drawback |
| --- | --- |
| Larger factors | Every factor has an honest input beyond it, and the stall is permanent. |
| Refuse, and raise the bound once two boxes were refused | Every lease in progress has the old bound in its ticket, so a round of honest work is lost. |
| Refuse nothing, and raise the divisor | A faulty box in every round shrinks every honest step to nothing. |
| Delay the receipt until other boxes agree | Receipts would wait for other boxes' training. |
| A threshold in the ticket, above which an update gets its own sum | Version 0 has no threshold, so its whole round would be replicated update by update. |
| Clip the outlier to the limit | It still moves the model by 30 ordinary steps in every round. |
| **Keep unlike updates in separate sums, and let the leader choose each sum's factor** | A sum waits outside the subtotals until two other boxes have reported. |

The worker's rule needs no state: updates share a sum if their norms are within 30-fold. So a site's
gateway can apply it too. The leader keeps the 16 largest recent norms of distinct boxes. Their
median was rejected as the reference, because an honest minority with other data would lose its
weight; the largest other norm was rejected for large fleets, where two boxes fail together.

Sample counts are no longer capped. A cap that admits 90,000 beside 200 admits domination, so it
protected nothing; the mean is convex in any case. A large hospital also takes more steps, so its
norm limit grows with its count, but only 25-fold: 450 times the norm at 450 times the count is
accepted, and 9,000 times at 10,000 times is not. Nothing tells those two apart but their size.

With `min_updates = 1`, the first update after a jump is indistinguishable from a fault. Judging it
at once would cost one honest update per jump, so its round waits for two other boxes.

The integer limit had the same fault: a counter advances with the sample count. It now grows with
the box's weight.

Later changes to these rules are in `bug-2.9-*` to `bug-2.12-*`, `bug-2.30-*`, `bug-K5-*`, `bug-K7-*`
and `bug-K24-*`. `core/format_2_outliers.py` keeps the rule above for stored logs.

## Unmarked outliers among 7 boxes

The core tester, a model, saw 7 of 74 injected outliers without `is_outlier` on a real cluster with 7 boxes. Another tester repeated the run with 4% of the
updates multiplied by 10⁵, and 10 of 45 manifest entries were unmarked. All 10 came in pairs: two boxes sent one in the same round. With 6 other boxes,
the reference is the largest other norm, so each admits the other. `docs/security.md` says so: the second largest serves from 7 other boxes on.
