# Open bugs

`bugs/bug-ID-*.md` has each bug's details. Tests are under `tests/`, and are strict xfails in at least one case.
"Yes" means that a fix of the open part was built and failed. "On paper" means that designs were rejected by reasoning,
and "Proof" that the journal shows two cases that no rule can tell apart, or a bound.

| ID | Symptom | xfail test | Fix tried |
| --- | --- | --- | --- |
| K1 | Generated workloads miss the share | `scheduling/test_known_misses.py::test_workload_keeps_the_share` | Yes |
| K2 | Synchronous tasks miss the share | `scheduling/test_synchronous_share.py::test_staggered_tasks_keep_their_shares`, `scheduling/test_known_misses.py::test_workload_keeps_the_share` | Yes |
| K3 | Slow boxes cost the share | `scheduling/test_known_misses.py::test_workload_keeps_the_share` | Yes, and proof |
| K4 | Boxes without suspension cost the share | `scheduling/test_known_misses.py::test_workload_keeps_the_share`, `scheduling/test_generated_share.py::test_long_leases_arriving_without_room_keep_the_share` | Yes |
| K15 | Very short leases at `max_leases` miss the share | `scheduling/test_known_misses.py::test_workload_keeps_the_share` | Yes |
| K45 | With a few contended boxes in each cell, tasks can miss the share | `scheduling/test_small_cells.py::test_synchronous_tasks_that_compete_for_forty_boxes_keep_their_shares` | Yes |
| 4.4 | One aggregation exceeds the memory budget | `aggregator/test_rounds.py::test_one_aggregation_fits_the_memory_budget` | Yes |
| 4.11 | A late box has no partners | `core/test_min_sum_size.py::test_last_box_has_partners_after_a_slow_box_of_another_site_vanishes` | Proof |
| 9.11 | At full size on 2 Gbit/s, after a zone's loss, a stalled fsync causes an etcd election, and a version was 9.1 and 11.5 s late in two runs | None; it needs [separate machines](full-size-release.md) | Yes, for the lag; no, for the disk |
| 9.12 | With 300,000 boxes on five coordinators, a version can be 11.5 s late when all tasks are paused. Replicas that catch up nearly saturate etcd, which may have caused one election | None; it needs [separate machines](full-size-final.md) | Yes, for the lag; no, for etcd |
| 13.15 | Short rounds drop a pooled site's updates | `deterministic/test_short_pooled_rounds.py::test_every_update_finds_partners` | Yes |
| 16.14 | A small pooled sum shows its updates of integer tensors | `gateway/test_rounded_sums.py::test_sum_does_not_show_the_members_of_a_model_with_few_steps` | Proof |
| 16.24 | Small slices get no finer step if 256 of them do not change | `aggregation/test_slice_scales.py::test_small_columns_keep_their_signal_among_inactive_ones` | Yes |
| 16.24 | A large tensor's patch delays slices that are over 100,000 times smaller | `aggregation/test_slice_scales.py::test_patch_of_a_large_tensor_keeps_rows_that_are_a_million_times_smaller` | Yes |
| 16.43 | A keyframe zeroes deviations that are scattered among weights | `aggregation/test_tensor_scales.py::test_keyframe_keeps_a_single_deviation_among_weights` | Proof |
| 16.81 | About 2,000 running tasks with many reads cost other tenants' receipts | `leadership/test_many_tasks.py::test_plan_executes_few_lines_for_a_task_without_boxes` | Yes |
| 16.76 | Sites that enrol later exceed the limit on stored arrays | `api/test_stored_arrays.py::test_sites_that_enrol_later_cannot_exceed_the_limit` | On paper |
| 16.112 | An agent of 0.1.0's first or second release empties `state_directory` | `core/test_evaluation_record.py::test_box_without_features_is_leased_no_version_below_one_that_it_trained` | Yes, one prototype |
| 16.128 | With cells, a burst of tasks with a large `config` pauses receipts | `cells/test_pending_changes.py::test_definition_has_the_config_once` | No |
| 7.89 | Rounds exceed `target_updates` | `scheduling/test_share.py::test_max_leases_keeps_rounds_near_target_updates` | Yes |
| 7.122 | A hung dataset inside the lease's own stops bundles | `agent/test_file_faults.py::test_bundle_trains_while_another_dataset_hangs` | Yes, for datasets elsewhere |
| 7.133 | `target_updates` costs a share | `scheduling/test_early_seals.py::test_surplus_of_a_task_with_target_updates_yields_to_another_share` | Yes |
| 7.291 | Changes of a task cost its share | `scheduling/test_aborts.py::test_changes_that_discard_little_of_the_fleets_time_are_repaid` | Yes |
| 7.262 | `abort_seconds` costs versions or the share | `scheduling/test_aborts.py::test_box_without_suspension_waits_for_the_start_of_an_aborted_round`, `test_task_whose_leases_nearly_fill_abort_seconds_keeps_its_share` | Yes, for the share |
| 7.274 | Beside a task at `max_leases`, synchronous tasks miss the share | `scheduling/test_known_misses.py::test_workload_keeps_the_share` | Yes |
| 14.3 | Links that slow down void a large task's suspended leases | `scheduling/test_known_misses.py::test_workload_keeps_the_share` | Yes |
| 7.325 | A restore is refused after a downgrade | `deployment/test_restore_sequences.py::test_restore_accepts_current_records_after_a_downgrade` | Yes |
| 7.390 | A task whose leases cannot finish publishes only in overdue rounds | `scheduling/test_understated_training.py::test_understated_task_yields_to_a_task_that_needs_every_box` | For its neighbour's share |
| 10.13 | A positional trainer swaps tensors of equal shapes | `agent/test_returned_arrays.py::test_exchanged_copies_need_a_declared_order` | Yes, and proof |
| 16.78 | With `min_sum_size` and a change of the evaluators, `best` is an estimate; its alternatives are retained | `core/test_incomparable_versions.py::test_best_version_is_found_if_the_model_diverges_exactly_during_an_outage` | Yes, and proof |
