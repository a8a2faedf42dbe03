# 7.150: a restore could not start while a coordinator's machine was lost

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** The restored nodes waited for the lost one. `cluster recover` said to restore, and `cluster replace`
  found no quorum.
- **Cause.** An empty cluster forms only with all coordinators, and a forced recovery needed a log.
- **Fix.** A recovery also accepts a node with a restore's seed, which becomes the sole voter of a log that begins with
  that seed. A directory from `lomara init` has no seed, so it still cannot replace a lost cluster with an empty one.
  The advice names the command.
- **Tests.** `deployment/test_recovered_nodes.py`:
  `test_recovery_starts_a_restored_cluster_without_its_lost_coordinators` and
  `test_recovery_does_not_form_an_empty_cluster`. Also on real processes, with one and with two lost machines.
- **Cost.** None.
