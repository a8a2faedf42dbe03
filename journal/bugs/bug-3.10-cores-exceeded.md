# 3.10 A box uses more cores than it declares

- **Found by:** the agent tester, a model.
- **Symptom:** A box with `compute_units = 1` used four cores, with a pool made at import or with four leases of 0.25
  units.
- **Cause:** A request pinned only the trainer's own threads, and each lease chose among all of the machine's cores.
- **Fix:** `agent/site/cpus.py` assigns CPUs to all running trainers together, imports included, within the box's whole
  units. The agent pins each whole tree, and repeats that every second because a library can change its own affinity.
- **Tests:** `tests/agent/test_process_limits.py`: `test_fractional_leases_and_children_of_an_import_share_one_core`,
  which failed before the fix, and `tests/agent/test_cpus.py`.
- **Cost and limits:** Imports share the declared cores, so several at once take longer. A scan of `/proc` each second
  for each running trainer. Code that keeps resetting its affinity can evade it.
- **Under one unit:** Affinity cannot divide a core, and an agent without root may have no cgroup to write to.
  `agent/site/throttling.py` measures the trainers' CPU time and stops them all with SIGSTOP while a token bucket
  refills. A fixed duty cycle was rejected because it also slows a trainer that waits for a GPU or a disk.
  `test_box_with_a_fraction_of_a_unit_uses_that_fraction_of_a_core` failed before, for an import, a lease and a forked
  child. It replaces an expected failure with 0.01 units, at which an import alone would take about a minute. Such a box
  now trains and imports more slowly, and its agent scans `/proc` several times a second.
