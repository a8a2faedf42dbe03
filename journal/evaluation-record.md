# The root records which versions are owed results

## Problem

`best` had been repaired twice, and testers found 13 more ways to get a wrong or a falsely final one, or to wait for ever
(11.1 to 11.10, 11.22, 13.3, 13.6). Four pieces of code each had their own idea of what was still to come. A defeat was marked on the
available members, a cell closed its own versions, `undecided_versions` read the cells' last reports, and `is_evaluating` read a stored flag.
The reviews that recomputed all this had no total bound (9.1).

## Decision

A version is *awaited* from the commit that publishes it. It is decided once, in the root, in one of two ways:

- It has as many results as the panel has members, on the same boxes as the best version. A panel whose members keep changing ends here.
- Every cell reports that its members owe nothing to it or to the best version, and the panel lacks no member that it had.

Only then is it compared with the best of the decided versions. `best` is that version, or provisionally an awaited one. `undecided_versions`,
`is_evaluating` and early stopping read the same list. A version that the bound of 10 forces out is never compared, and is listed in `skipped_versions`.

| Question | Chosen | Rejected, on paper |
| --- | --- | --- |
| What is stored | The awaited versions, and one best version for each ranking. | Nothing but the results. If a beats b, b beats c and c beats a, each choice of the three is overturned by deleting one other model. Only a total order avoids that, which means comparing means of different boxes: [0.18 points lost instead of 0.06](evaluation-panel.md) at 5% of replacements. |
| Order of the comparisons | As the versions become complete. | By version number. One slow version would keep the model of every later one. Without a cycle, both give the same result. |
| What a cell reports | The requested versions that it owes nothing, and the revision of the definition that it had. | The owed boxes: 11,000 names for a panel of 1,000, and another list after each result. Or a stored waiver for each box: the best version would never get the result of a box that returns. |
| A dead member | Owed for 300 s, or for 24 hours while most members are offline. | For ever, as `wait_for_task` had it: early stopping would never end a task. Not at all, as the ranking had it: 11.1. |
| A failing member | Owed for 300 s, or 30 s if it never had a result. | One timeout. A trainer without `evaluate` would delay every `wait_for_task` by 5 minutes. |
| A result after the end | A finished task with `best_metric` leases no decided version. | Adding it to the mean only: the listed means would contradict `best`. |
| A box without rows | A result of weight 0, so it moves between cells like any other. Another box still replaces it. | Counting it and keeping it: a panel of one would evaluate nothing. |
| Bounding the reviews | A token bucket in the state, charged by members times versions. | A leader that names the jobs in a command: a publication or a moved site also causes reviews, on every replica. |

## Measurements

One review of a task with 10 awaited versions and no result, as CPU time on a loaded machine, the median of 7:

| Panel | Rules of 0.5.0 | Now | Units charged |
| --- | --- | --- | --- |
| 3 | 0.28 ms | 0.32 ms | 239 |
| 1,000 | 28 ms | 14 ms | 13,200 |
| 12,000 | 398 ms | 261 ms | 156,200 |

A unit was thus 1 to 2 µs. With few versions the members' own checks dominate, and the reviews of 9.1's script took 26% of the leader, so each member now costs
three units more. The bucket gains 100,000 a second. A command does at most 80,000 and one task's review.

9.1's script, on four cores of a loaded machine. An unrelated task should get 202 receipts:

| | Its receipts | Its longest gap | Leader's CPU | Follower's CPU |
| --- | --- | --- | --- | --- |
| The bucket alone, two runs | 31, 0 | 63 s, 81 s | 86 to 95% | 29 to 38% |
| With the scheduler's bounds and the higher charge, one run | 200 | 5 s | 31 to 61% | 16 to 23% |

`tests/cells/test_best_version.py` compares random histories with the version that has the least weighted loss. The rules of 0.5.0 fail 8 of its
first 40 seeds, and these passed 340. At cluster version 4, release 0.5.0 replayed the 50,369 commands of those 40 histories to equal states.

## What failed

- One timeout of 300 s deleted the best model for the results of one member of three, which an existing test forbids. Hence the 24 hours.
- A member that failed and then went offline was owed its last attempt for ever.
- I expected the bucket to fix 9.1. It ended the elections, but each review still made 1,000 boxes urgent for the scheduler, ahead of every other box, and each
  decision built 200 offers. A decision now builds the most valuable few, and a box with a longer backlog is not urgent.
- Bounding the jobs of a step left a merged job of 64 tasks as one review. Its members now take turns.

## What remains

- A task's review is not divided, so a panel of 12,000 is a step of a quarter of a second.
- Training rounds keep no value of a single box: see [11.7](bugs/bug-11.7-absent-site-training-best.md).
- `best` of a task that had ended with a wrong mark stays wrong at the upgrade, because it was announced as final. Running tasks are corrected where the model remains.
