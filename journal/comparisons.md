# Comparing many tasks

Timing the SDK and the CLI with 36 and with 1,002 tasks showed one command that grew badly. The cluster had three nodes and two
cells on three cores of a busy machine, so only the ratios matter. Each SDK time is the best of three, except the comparisons of all tasks.

| Call | 36 tasks | 1,002 tasks |
| --- | --- | --- |
| `get_task`, `get_status`, `list_datasets`, `get_usage`, `get_arrays`, `pull_model`, `submit_task`, `fork_task` | 10 to 84 ms | 10 to 68 ms |
| `list_tasks`, `list_tenants`, a site's `list_tasks` | 20 to 25 ms | 115 to 130 ms |
| `compare_tasks` of all, by loss | 1.2 s | 36 s |
| `lomara task compare --metric auroc/scores` | 2.7 s | 49 s |

A comparison read each task's detail and its best version in turn. The detail asks every cell for its counts, which a comparison does
not use. Threads alone would have kept 2,000 requests, so `GET /v1/results` returns what it needs from the root's state, as of one instant.
Arrays still take one request for each task, 16 at a time, since they can be 4,096 values each.

In three alternating runs with 1,011 tasks and equal results, `compare_tasks` took 27.7, 30.7 and 22.3 s before, and 0.15, 0.17 and 0.14 s
after. One run of the command by AUROC took 3.5 s, under a lower load than the 49 s.
