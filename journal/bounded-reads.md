# Reads that grow with the state

The status scanned every blob for each request ([16.68](bugs/bug-16.68-status-reports-no-quorum.md)). All figures are from single runs of three nodes on five cores, unless a range is given.
The cores also ran a test suite at a lower priority, and the host took 2 to 28% of them in one sample. The states were restored from synthetic backups.

## An index of the copies

- **A cached scan** can permit a stop from counts that precede the last change. Not built.
- **A scan in steps** sees no single moment, and leaves the periodic scans. Not built.
- **An index** was chosen. `core/blob_index.py` groups the blobs by the nodes of their copies, so each count is exact and current. The leader checks singly only the copies since a node's last inventory.

The longest step with 320,000 blobs, in CPU milliseconds, from two or three alternating runs in one process:

| Step | Before | After |
| --- | --- | --- |
| Status | 297 to 450 | 0.8 to 1.4 |
| A plan that requests the inventories | 502 to 561 | 26 to 35 |
| A plan while a node is down | 213 to 272 | 0.5 to 0.9 |
| Comparing one inventory | 322 to 353 | 263 to 315 |
| Loading a snapshot | 490 to 505, and 197 MB | 1,187 to 1,261, and 243 MB |

The wrong guess was that set operations would make the comparison cheap. It stays one step, every 30 s for each node. Steps would reorder it with the node's later reports, and were not built.
Building the index one blob at a time made the loading take 1,704 ms.

| Callers of the status for 15 s, 320,000 blobs | Answers before, and "No quorum" among them | After | Longest time without a receipt, in rounds of 4 s |
| --- | --- | --- | --- |
| 6 | 41, 37 | 1,014, 0 | 7 s, then 4 s |
| 16 | 82, 79 | 1,122, 0 | 6 s, then 4 s |
| 64, twice | 172, 169 and 174, 171 | 1,852, 0 and 1,765, 0 | 16 s, then 4 to 5 s |

`GET /v1/comparison` already takes one step for each task, of at most 1,000 records, and is unchanged.

## Overload by reads

500 boxes give about 500 receipts a second. One member sends six kinds of read for 60 s, whatever the answers, with up to 3,000 open. The cluster serves about 30 a second of that mix. No run had an election.

| Reads a second | Change | Receipts | Another tenant's | Slowest `pause` | Largest coordinator | Afterwards |
| --- | --- | --- | --- | --- | --- | --- |
| 600 | Only the index | 74% | 190 of 196 | 40 s | 777 MB | A `pause` of 30 s |
| 600 | 32 reads at once | 70% | 170 of 189 | 6.5 s | 600 MB | 92% in the next 15 s |
| 600 | `/v1/sites` among them too | 77% | 140 of 150 | 2.3 s | 550 MB | 96% in the next 15 s |
| 120 | The same | 91% | 150 of 150 | 0.7 s | 235 MB | 102% in the next 11 s |

So the target of 80% holds at four times the capacity, and is missed at twenty times.

## Overload by evaluations: missed

100 cohort tasks report 4,096 values from each box, beside the same training. There was no election.

| Evaluating boxes | Evaluations a second | Receipts | Another tenant's | Slowest `pause` | Afterwards |
| --- | --- | --- | --- | --- | --- |
| 1,000, about twelve times the capacity | 162 | 45% | 113 of 150 | 1.5 s | 93%, after 75 s of serial cancellations |

The coordinators stayed under 270 MB. The cause was [found later](evaluation-window.md). A run at three times the capacity reached its own timeout without a result.

## The limits at once: missed

The state had 200,000 blobs, 8,000 ended tasks with records at 40 sites, and 1,000 boxes. 16 tasks had the largest arrays and a `config` of 230 KB. The aim was 2,000 running tasks, but submissions fell from 14 a second to one,
and one got no answer in 30 s at about 1,120. The rest ran beside real-process tests too, so the leader got only 40% of a core. There was no election. See [16.81](bugs/bug-16.81-saturated-leader-at-the-limits.md).

| Load | Another tenant's receipts | Slowest `pause` |
| --- | --- | --- |
| That state, just after a restart | 45 of 57 | 2.1 s |
| With 100 reads a second | 15 of 204 | No answer in 30 s |
| The next 50 s, and the 19 s after them | 0 of 125, and 2 of 48 | No answer in 30 s, and 7.1 s |
