# The time of every command

## Problem

Commands had been timed only on small clusters. `benchmarks/command_latency.py` now times 68 command lines, the SDK's calls and
9 dashboard pages, on three nodes and one real agent.

## Results

These are medians of three at `05fe3d7b`, with the worst in parentheses where it is far off. The cluster, the agent and the client shared
three cores, and the disk was shared with other work at a load average of 30 to 47.

| Seconds | 10 tasks, 1 MB | 1,000 tasks, 1 MB | 10 tasks, 1 GB |
| --- | --- | --- | --- |
| Any command that is not listed below | 0.3 to 0.8 | 0.3 to 0.9 | 0.3 to 0.8 |
| `task submit` | 0.6 | 0.7 | 5.4 |
| `model pull` | 0.6 | 0.6 | 6.8 |
| `backup` | 1.2 | **10.2** | 8.7 |
| `model tensorboard` | 2.4 | 3.1 | 2.7 |
| `try --versions 1`, with two evaluations | 1.9 | 2.4 | 10.1 (13.6) |
| SDK `submit_task` | 0.04 | 0.13 | 5.0 |
| SDK `pull_model` | 0.01 | 0.01 | 2.3 |
| SDK `list_tasks` | 0.01 | 0.17 (0.31) | 0.01 |
| SDK actions | 0.02 | 0.03 to 0.17 | 0.02 to 0.03 |
| The page of tasks | 0.2 | **1.5** (2.1) | 0.3 |
| Other pages | 0.2 | 0.2 to 1.0 | 0.2 to 0.3 |

`lomara try` printed the quickstart's first evaluation after 2.1 to 2.5 s in five runs, which **misses** the target of 2 s.

Not timed: `model mlflow`, `task split`, `user enrol`, `failures`, `trainer-log`, the S3 commands, and those that start, restore or change a cluster.

## The backup of many small blobs

1,000 tasks had 2,500 blobs of 1.3 MB in all. Each waits for a commit of the leader and for two fsyncs, so the 4 threads were the limit.
They cannot simply be raised, because each holds a blob of up to 2 GiB. Blobs of up to 1 MiB now have their own 16 threads.

| Threads | `create_backup`, in alternating runs |
| --- | --- |
| 4 | 14.3, 16.1 s |
| 16 | 6.6, 7.8 s |
| 32 | 7.6, 8.1 s |

A request for many blobs, and one fsync of the directory for all, would remove most of the rest. Neither was built.

## Gaps that remain

- **`try`** spends 0.9 s importing `ml_dtypes`, which `aggregation` loads for any model. On demand, it would stall a worker at its first
  bfloat16 update, so the servers would first need an explicit import, as the coordinator has.
- **A command's start** is about 0.35 s, against a call of 0.01 s: 55 ms for Typer, 60 for the command modules, 40 to build them and 75 for the client.
  Two modules imported asyncio, 30 ms, and no longer do. Commands still start 7% to 20% slower than at `9d0441e`.
- **`model tensorboard`** waits for tensorboardX, which imports PyTorch if that is installed. A second export in one process takes 0.03 s.
- **An action with 1,000 tasks** waits for the scheduler's refresh and its solver, which run on the leader's event loop.
- **The page of tasks** renders a card for each of them.
- **`model pull`** downloads into memory and only then writes, so the two times add up.
