# Cells as processes

[The rules between cells](cells.md) have no I/O. This file has the decisions about processes, storage and the API around them.
The constraint was that a cluster of one cell keeps its directories, ports and speed.

## Choices

| Subject | Choice | Rejected |
| --- | --- | --- |
| Configuration | A cell sees the same nodes, with shifted ports and a subdirectory | A configuration for each cell: every membership command would change N of them, and could stop halfway |
| Ports | One contiguous range for each cell, after the previous one | Ports in the configuration: adding a cell would rewrite every node's |
| Another cell's blobs | A worker also reads the other cells' directories on its disk, so a holder is a machine's name in every log | Addresses of foreign workers in each order: the root would track every cell's workers and their liveness |
| Reads that add up cells | The root's API asks the cells' leaders over HTTP, and merges their answers | Query frames on the link: a long list would delay seals, and each query would need a second implementation |
| Backup | All logs are read at one etcd revision and replayed by the client | Holding the cells still for a snapshot each: it stops grants, and needs a protocol that survives a failover |
| Restore | The root installs every cell's seed | A seed for each log: one cell could start from an older state than the root |

One etcd revision is a consistent cut, because a cell's message is sent only after the command that produced it is committed.
The price is the client's memory, which holds every cell's state.

## Leaders

A coordinator waits 0.25 s for each that precedes it in a cell's order of preference. That was too short for a log's first leader
on a loaded machine, where the processes start seconds apart, so that one waits 1.5 s. The order is only a preference, and load can still defeat it.
A node that leads more than its part therefore resigns one cell after 30 s. The delay doubles, in case the preferred node keeps failing.

## Wrong guesses

- A submission's feasibility used the root's boxes only, and so warned about a dataset that another cell had. It now adds up all cells.
- The access record, which a restore applies, lacked the `min_sum_size` of other cells' sites. A restore would have forgotten a later limit.
- Pending lists were first concatenated. While a publication is on its way, a cell still lists updates that a version already has,
  so the read is repeated until all cells name the same latest version.

## Cost

[Performance](../docs/performance.md#cells) compares `f6f2105` with 8 cells against `9d0441e`, each with its own mock fleet.
The phases were shortened by editing the constants that `--phase-times` now sets.
The leaders together used 356 µs for a lease, against 181 µs. The figures are not like for like: the one leader never filled the slots,
so it acknowledged a sixth of the updates, and it was saturated, which makes its batches large.
