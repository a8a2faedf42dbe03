# Continuing a task whose blobs are lost

## Problem

With six nodes in three zones, the loss of one zone's disks stranded 161 acknowledged updates, and 5 of 14 tasks never published
again, although each had a readable model. Tasks whose model was unreadable were still leased, and their boxes retried the
download until the deadline, which kept healthy tasks off those slots. Only a forced recovery or a restore discarded lost inputs,
by a rule that guessed from a blob's age that it would never return, and that rule left two stalls (7.261).

## Design

No rule can tell a lost disk from one that is switched off, so the cluster only reports, and a user decides.

- The leader commits the set of blobs without a copy on a live node. Demand, entitlement, evaluations and the stall's text derive
  from that set. It is normally empty, so a lease pays nothing for it.
- `RecoverTask` discards the job's inputs that are in the set. One function plans it for the preview, the answer and the change.

| Question | Options | Choice |
| --- | --- | --- |
| What is replicated? | A flag on each job; the live nodes; the blob IDs | The IDs. A flag needs a rule for each split, publication and bundle, and says nothing about an older version's evaluation. The nodes alone allow no quick test that nothing is unreadable. |
| Which updates are lost? | The round; the lost sums | The sums. Each now records its update count and weight. An earlier release's sums lack those, and are kept or lost together. |
| What becomes of a sealed round? | Publish its remainder; reopen it | It joins the open round under a new ID. The remainder may be under `min_updates`, and workers' subtotals include the lost sums. |
| What weight has an update of the round after it? | The one from its receipt; that of the version which publishes it | The second. The first version of this design kept the weights, which were 18 to 29% below the documented formula. Each such sum has one base version, since only the next version's round is compacted, so one new factor corrects it. For the same reason `fedavgm`'s mean staleness is now stored at the publication, and not at a seal that may be undone. |
| How does an older model become the base? | Reuse the numbers; train it under the lost version's number; publish it again | Publish it again. The first changes versions. With the second, `latest` cannot be pulled, and a version is no longer its predecessor plus its manifest. |
| Members with different latest readable versions? | The latest common one; each head with the newest trunk; a split | A split. There may be no common version, and a head does not fit another version's trunk. |
| Are running leases revoked? | All; none; those that cannot download | The last, after 15 to 30 s, which outlasts a node's restart. The other leases' updates survive a recovery. |

## Costs

- A restored version uses a number, so it counts toward `max_versions` and a privacy budget. Nothing is refunded, because the lost
  versions may have been pulled.
- A task stalls even if workers or boxes still cache its model or bundle. A sealed round is still aggregated meanwhile, and
  publishes if the caches suffice.
- A job's models are usually stored on the same nodes. When three of six unlabelled nodes were killed under 24 tasks, 8 stalled
  within 16 s, and the 7 of them without their latest model fell back from version 6 or 7 to version 0. Rotating the second
  copy would keep a recent version, but a large model's copy goes to the fastest peer. That trade-off is not measured.
- Running means cannot be divided by sum, so a round that loses a sum drops the training metrics of its kept updates.
- With fewer than f+1 live nodes, stopped nodes add nothing to the set, and the command is refused. Otherwise each start of the
  cluster would log every blob ID.
