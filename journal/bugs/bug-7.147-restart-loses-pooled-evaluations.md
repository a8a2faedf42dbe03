# 7.147 A gateway's renewal lost pooled evaluations

- **Found by:** a tester, a model, from reading.
- **Symptom:** With `min_sum_size`, the restart at each renewal lost the evaluations that waited, and those of every running lease. So did a box's move to another worker.
- **Causes:** Pools were only in memory. A worker dropped an evaluation unless it had itself delivered the lease's grant, which has the ticket.
- **Fix:** A worker saves its pools when it stops, and deletes the file durably before it can send one. The leader repeats an evaluating lease's grant when its box joins such a worker. After a restart of several workers, each waits 3 s before it chooses the one that collects.
- **Test:** `tests/gateway/test_held_evaluations.py::test_restart_keeps_held_evaluations_and_those_of_running_leases`, which failed first.
- **Remaining:** A crash still loses the pools. 7.199 covers suspended leases, 7.252 those in transit, and 7.253 replaces the wait. A loss is reported as `evaluate.no_evaluation`, or repeated by a task that only evaluates.
- **Real processes:** with four agents, and two workers that got SIGTERM in three rounds as at a renewal, the versions had 0, 2, 0, 4 and 4 evaluations before the fix, and 4 each after it.
- **Mixed releases,** in the same set-up without restarts: agents of 92ef98a give 4 of 4. A gateway of 92ef98a gives a count of 2, because it reports each pair under one lease; with nodes of 92ef98a as well it is 1. An upgraded gateway with nodes of 92ef98a gives 0, because those never mark a pool as due. Gateways must therefore be upgraded after the nodes, and go back with them.
