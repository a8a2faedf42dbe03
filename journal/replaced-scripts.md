# Tests for reproduction scripts that cannot decide

## Problem

Each tester's find came with a script that runs the real programs. After the fixes, some of those scripts stop in their set-up, because the
product now refuses it, or expect the [outlier rule](outliers.md) that [limits in the ticket](update-limits.md) replaced. They guard nothing.
The reports of 2.9, 2.10, 2.11 and 2.30 also name tests that were deleted with that rule.

The cases developer, a model, ran most of the scripts at `17d5beb4`, and compared each one that could not decide with the project's tests.
The lead, a model, ran all 254 distinct scripts at `1be40c1a`, on a saturated machine. 232 did not show their bug, 20 could not decide, and two showed: 2.10's replaced rule and the open 4.4.
Three of the 20 had lost a race in their set-up (2.23, 4.8 and a renewal at an agent's start), and passed on quieter cores. 4.4 is near its threshold: a repetition passed, and one at `cc944416` failed.
One of the 20 is not in the table: a script of 3.13 stops at the refusal of a revocation that no majority can save, which is that bug's fix.
Updating the scripts instead would have left the checks outside CI, at one to three minutes each.

## Mapping

Tests are under `tests/`. Those in bold are new.

| Bug | Why its script cannot decide | Tests |
| --- | --- | --- |
| 1.6 | It calls an example's function whose signature changed, and its family is refused. | `core/test_spec_limits.py`: `test_member_that_makes_the_grant_too_large_is_refused`, **`test_agent_can_read_the_grant_of_the_largest_accepted_family`** |
| 1.8, one of two scripts | `init` refuses two aggregators. | `leadership/test_inventories.py`: `test_restarted_node_counts_only_after_its_inventory`, **`test_node_that_returns_with_an_empty_disk_counts_only_after_its_repair`** |
| 1.9 | The same | `storage/test_replication.py::test_scrub_continues_after_a_file_without_a_readable_inode`, `leadership/test_inventories.py::test_listed_file_counts_again_only_after_its_node_has_checked_it` |
| 1.18, both cases | The same | `storage/test_replication.py::test_last_copy_survives_a_transient_read_error`, **`leadership/test_inventories.py::test_files_whose_reads_fail_are_not_deleted`** |
| 4.6 | The same, and that refusal is the fix. | `deployment/test_initialize.py::test_layout_that_stops_with_f_nodes_down_is_refused` |
| 4.26 | The same | The four tests in [its report](bugs/bug-4.26-slow-repair-restarted.md) |
| 2.9, both cases | Its round needs the faulty box, whose update is now rejected. | `core/test_limits.py::test_grants_discard_the_residual_from_a_rejection_until_the_next_receipt`, **`agent/test_split_residuals.py::test_rounding_error_of_an_invalid_update_enters_no_later_one`** |
| 2.10, both cases | With `--admitted`, the same. Otherwise it expects 50 times the median norm to be an outlier, and the limit is now 400 times. | **`gateway/test_update_limits.py::test_each_update_at_a_gateway_gets_its_own_verdict`** |
| 2.11 | Its first round needs the faulty box. | **`core/test_limits.py::test_rejected_norm_of_a_box_that_left_admits_no_later_one`** |
| 2.12, 10.15 | Its round needs the faulty box. | `gateway/test_update_limits.py::test_gross_change_of_an_integer_table_is_rejected` |
| 2.30 | It expects a receipt for the faulty update. | **`core/test_limits.py::test_rejected_update_does_not_count_toward_the_minimum`** |
| 2.3 | Its positional model now needs `variance_tensors`. With that key, the script passes. | `core/test_members.py::test_variance_of_one_head_is_no_rule_for_another` |
| 4.14 | It needs a gateway's restart within 5 s, which took 9 s on busy cores. On idle ones it passes. | `core/test_min_sum_size.py::test_min_sum_size_ends_with_the_last_session_that_has_it_if_another_is_live` |
| 4.17 | It waits for `lease.json`, but an upload now starts with `unsynced-lease.json`. With that name, it passes. | `compatibility/test_stored_agent_state.py::test_renamed_box_does_not_ask_about_its_former_names_update` |
| 8.5, with `--s3` | The backup can end before `cell add` does. | `deployment/test_backup_cells.py::test_backup_that_overlaps_the_addition_of_cells_takes_another_snapshot` |
| 8.7 | Both boxes repeat one step, so as a majority they can raise the limit first. With `max_update_norm`, the script passes. | `learning/test_local_tensors.py::test_rejected_update_leaves_the_boxs_values_as_they_were` |
| 11.12 | `compare_tasks` refuses the metric, which no mean has any longer. | `core/test_evaluation_record.py::test_no_mean_has_a_scalar_that_only_some_leases_declared` |

## What the earlier tests missed

- **1.6.** They compared the settings with the API's limit, but never a whole grant with the agent's. The new test fails with a limit of 4.2 MB.
- **1.8.** The restarted node always listed its file.
- **1.18.** They showed that a node keeps the file, but not that the leader orders no deletion.
- **2.9.** They covered only a residual that a split passes on, and the leader's order. The test of the order now checks the box's grant, and fails if
  a worker drops `discard_residual`. The agent's test fails if the agent ignores it.
- **2.10, 2.11 and 2.30.** Tests of the new rule covered similar inputs, but not a faulty norm below a correct one in one sum, a second faulty box
  after the first has left, or a round one update short of its minimum.

## A wrong guess

The test of 2.11 first used the default `max_staleness`, and failed if the second box diverged within two versions of the first's departure.
A box that left counts until its update would be stale, so two of three boxes were a majority, which may raise the limit.
That is the documented rule. The test has the script's `max_staleness = 0`.
