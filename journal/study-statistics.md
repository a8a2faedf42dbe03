# Site selection, pooled statistics and forks

## Telling one site's boxes from another's

The scheduler, the panels and the cells' samples all work on classes of equal capacities, and a capacity had no site.

| Option | Cost | Result |
| --- | --- | --- |
| Every capacity has its site | The classes multiply by up to the number of sites, also when no task selects any | Not built |
| A capacity lists the selections that include its site | Every new list changes the capacity of all its boxes | Not built |
| A capacity has its site once a task has named it | One pass over that site's boxes, once | Chosen |

With `!site`, holding one hospital out of 1,000 names one site. The price is that the first submission to name a site gets no
forecast of its share, because the classes do not exist before its commit.

`min_sites` needs only a union of the cells' reported sites, which cannot shrink within a round. So the root need not check it again on the
parts, as it does `min_updates`. It is refused with merging: a member's minimum counts only the boxes with samples of it, which
would need a set of sites for each member and cell.

## Arrays

A mean of the boxes' AUROCs gave 0.833 where the pooled value was 0.811, because it omits every pair of samples from different boxes.

- **Shapes, not kinds.** The cluster only adds. A site approves a name and a shape, which its agent can check without trusting the trainer.
- **Storage.** The sums are in the replicated state, for each site and retained version. As float64, 2,000 bins for 40 sites and 10 versions are
  6.4 MB for one task. Counts now take their narrowest integer type, usually an eighth of that. Compression would cost the leader a
  round trip through zlib for each result.
- **A withheld array is still an answer.** Otherwise a task that only evaluates would lease a small box forever.
- **Suppressing small cells** would empty most of a score histogram, so `min_count` applies to the box's samples.

## One privacy budget for a task and its forks

| Option | Problem |
| --- | --- |
| One counter that every seal decrements | A cell could acknowledge updates for a round that a sibling has just made unaffordable |
| Reservations that end with their task | Every resumption, extension and recovery needs the check, and a deletion must keep the spent count |
| A fork takes its versions from its parent's `last_version` for good (chosen) | A cancelled fork's remainder serves only its own forks |

The chosen rule reuses the limit that rounds, cells, changes and restores already obey. Early stopping lowers the same limit.
It does not rewrite `max_versions`, so the submitted task file still equals the spec.

## Local tensors

The server treats them as frozen tensors, so updates, aggregation, encodings and clipping needed no change. Only the box replaces their values.
`state_from` copies that one file and not the `state_directory`, which can hold anything. The box records the dataset, code and privacy
of each file, and checks the rules itself, because a site must not depend on the coordinator for them.
