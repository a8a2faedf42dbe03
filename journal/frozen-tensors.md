# Frozen tensors are a file of their own

## Problem

An adapter task sent its whole base model both ways in every lease, and stored it in every version and sum. For `examples/pretrained_lora`,
12 leases would move 2,189 MB. They now move 280 MB, of which 273 are the three boxes' first downloads.

## Decision

Submission divides the model into two files. The frozen one has a canonical layout and no metadata, so its SHA-256 depends only on its tensors.

| Question | Options | Choice |
| --- | --- | --- |
| What the stored model has for a frozen name | Nothing; or an empty tensor | An empty tensor. The order is stored as indices into all names, and a tie needs its target, so without them merges, splits and `tensor_order` would each need a second rule. It costs a header entry in each model and dense update. |
| A version's digest | That of the stored file; or of the pulled one | The pulled one, which clients check and the header must state before the body. So each aggregation hashes the frozen file. |
| How a pull joins them | In memory; or as streams | Streams. Both files and the result are in canonical order, so each is read once, in sequence. |
| How a trainer gets them | Read-only arrays; or copy-on-write pages | Copy-on-write, and a comparison of the result. A write through `torch.from_numpy` to a read-only page would crash the process without naming a cause, and no protection sees a change of a copy. |
| What a sandbox sees | A copy; a hard link; the tenant's directory; or the file's own | Its own directory, read-only. A trainer could write through a link, and a merged job of two tenants would see the first one's other files. |
| Who owns the download | The lease; or the box | The box. A file that takes longer than a lease would never arrive, and a suspended lease would block another that waits for the same file. The scheduler plans at most a quarter of a lease's spare time for it. |
| Patterns | `fnmatch` alone; or with exceptions | With `!`. Adapters live inside the layers that they adapt, so no plain pattern selects only the rest. |

A family needs equal frozen tensors. Its trunk is otherwise taken from the first member, which would silently pair one task's adapters with another's base.

The researcher still uploads the whole model for each task, and the cluster discards the second copy at the commit. The same upload replaces a copy that is lost.
