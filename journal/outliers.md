# One box against a task's first versions and its integer tensors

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
