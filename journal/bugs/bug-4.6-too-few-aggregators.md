# 4.6: the documented minimum of two aggregators stopped with one down

- **Found by** the storage tester, a model.
- **Symptom.** With three coordinators and two aggregators, no update got a receipt while one aggregator was down.
- **Cause.** The layout had to have only f+1 aggregators, but f+1 copies with f nodes down take 2f+1.
- **Fix.** `lomara init` and `lomara up` refuse fewer. `cluster add` and `cluster remove` refuse a change that raises the
  number of missing aggregators, so an existing cluster can still replace and add nodes. Such a cluster starts, and its
  status says how many to add. A drain may still leave f+1, because a draining node takes copies when too few others
  are live. Submissions lacked that fallback, and now share it.
- **Rejected.** A receipt for fewer than f+1 copies would break the first promise.
- **Tests.** `deployment/test_initialize.py::test_layout_that_stops_with_f_nodes_down_is_refused` and
  `test_existing_layout_loads_and_says_what_it_lacks`, `deployment/test_membership.py`, and
  `api/test_tasks.py::test_draining_node_takes_a_copy_while_another_is_down`.
- **Cost.** The smallest cluster with separate coordinators has six machines, not five. The benchmarks' temporary
  clusters are not checked.
