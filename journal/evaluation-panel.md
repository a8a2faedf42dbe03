# One panel evaluates a task's versions

## Problem

Whichever boxes were free evaluated a version, and `best` compared the means. Sites differ by far more than consecutive versions
do, so `best` selected version 3 of 10 strictly improving ones, and once the untrained model.

## Options

`python experiments/best_version.py` has 10 sites of 20 boxes, 40 versions and 10 evaluations of each. Sites differ by 8 points
of accuracy and peak at different versions, and a site's boxes differ by 3 points. The table gives the points that the selected version
loses on the whole fleet, as the mean and the maximum of 300 seeds. It models the rules; it does not run the state machine.

| Evaluators | Means | Common boxes | The best version is evaluated again |
| --- | --- | --- | --- |
| Any free boxes | 0.60, 3.71 | 0.76, 4.12 | |
| The first boxes to connect, all of one site | 0.53, 3.48 | | |
| A random panel | 0.11, 0.95 | | |
| A panel stratified by site | 0.05, 0.40 | 0.05, 0.40 | 0.05, 0.40 |
| The same, with 5% replaced at each version | 0.18, 1.48 | 0.08, 1.79 | **0.06, 0.44** |
| With 30% | 0.27, 1.92 | 0.54, 3.34 | **0.08, 0.69** |
| With 70% | 0.28, 2.09 | 0.71, 3.36 | **0.13, 0.92** |

A comparison on common boxes alone is worse than the means once members change often: an old best version shares no box with the
panel, and can never lose. So new members also evaluate the best version. The same lease makes versions comparable across a
change of `config` or the code, and across the upgrade, which had stored only means.

## Decisions

The stored defeats and the quick selection describe 0.5.0. [A record of the owed results](evaluation-record.md) has replaced its marks.

- **Allocation** is by Adams's method, which gives every site one box before any gets two. Offline boxes count in a site's size,
  or every reconnection would move a member.
- **A defeat is stored.** Comparisons on different boxes can form a cycle. Recomputing the ranking from the retained versions
  would then change `best` when a model is deleted or pinned, without any new result.
- **Selection is quicker than deletion.** A version becomes the best on most of the available members' results. The previous
  best keeps its model while most of the panel is offline or failing.
- **Published means never take a repeated evaluation,** so a version's `evaluation` does not change once it is complete. The best
  version therefore need not have the best mean.
- **`min_sum_size`.** The first design repeated a site's mean with the same boxes after a change of `config`. If one of them
  then fails, and the change was only a learning rate, the two means reveal that box exactly. Now no box enters two means of a version.
  A run with real agents showed a second case: a site stood in for a paused one by going from 2 to 3 boxes and back. It no longer does.
  Strictly disjoint means across all versions were rejected: a site of *k* + 1 boxes that lost one would never evaluate again.

## Cost

With 12,000 boxes at 40 sites, two scalars and `retain_versions = 1000`, on one core of a busy machine, one run:

| Panel | Selection | Check of the members | Ranking | Stored results |
| --- | --- | --- | --- | --- |
| 10 | 9 ms | 0.02 ms | 0.6 ms | 90 kB |
| 100 | 10 ms | 0.07 ms | 1.6 ms | 100 kB |
| 1,000 | 36 ms | 0.9 ms | 2 ms | 180 kB |
| 12,000 | 120 ms | 34 ms | 56 ms | 1.1 MB |

A selection reads every box, so its interval grows with the fleet: here 6 s while a member is lacking, and otherwise 120 s.
A far larger fleet needs an index of boxes by site and dataset, or replacements become slow.

## Training metrics

They had the same fault, because a round's sites vary. With 30 of the 200 boxes in each round, means lose 0.33 points (at most 2.56), common
sites 0.19 (1.21), and common boxes 0.48 (4.10), which would also store a value for each update. Common sites need only the sites'
means, which a round already has. Two errors remain by nature: a site's boxes vary too, and the metric is measured before the
aggregation, so it cannot show that the server's step ruined the version.

## Why boxes are unavailable

With 2 of 5 real agents paused, withdrawn, unapproved or offline, status blamed `min_updates`; with 2 failing, it blamed `max_staleness`.
Both were the last branch of a chain, reached whenever no other cause was known. Every box with the dataset now gets one cause from a
census, which takes 4.5 ms for 12,000 boxes and is shared by all tasks. `max_staleness` needs evidence: an expired lease, or a slow box.
