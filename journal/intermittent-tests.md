# Tests that failed now and then

- **Found by:** CI, for the first row. A developer, a model, found the others by perturbing the
  test process: a wait's condition was checked after every callback of the event loop, threads and
  fsync calls were delayed by up to 0.15 s and 1.3 s, and the loop was stalled for up to 1.2 s.

| Test | Cause | Fix |
|---|---|---|
| `test_box_stops_resending_an_update_with_which_its_gateway_returns` | A receipt cancels the resend's task, which ends one or two iterations of the event loop later. The test could look in between. | The test runs the ready callbacks first, and waits for no timer. |
| `test_last_copy_survives_a_transient_read_error`, `test_workers_of_a_node_fetch_a_model_once` | A copy that takes 0.25 s starts a spare one, and a fetch that takes 1 s is repeated. These tests count copies and fetches. | The `nodes` fixture applies both timeouts only once a node is paused or slow. |
| `test_rejoin_ends_only_one_tenants_withdrawal` | After a stall of 1 s, a coordinator answers "unavailable" to a request that may precede a deletion. The tests' client does not retry. This cause was read from the code, since the test keeps no replies. | The `api_cluster` fixture takes no stall for a pause. Tests of pauses inject them. |
| `test_replaced_or_created_path_stays_hidden` | The sandbox's check outlasted the 15 s for which a starting box waits, so the box refused the lease. | `run_site` waits for the checks. |
| `test_overrunning_trainer_is_killed` | Its lease of 1 s can expire before the trainer has the request, and an idle trainer is kept. | It lengthens the lease until the trainer has hung, and checks that process. |

- **Failed attempt:** Waking the waiting test at the end of the loop's queue did not reproduce the
  first failure, because the cancellation then comes first. At the front of the queue it did.
- The certificate warnings in the first test's log were unrelated: see bug 7.96.

## The split test on a real cluster

A tester, a model, ran `test_each_model_type_splits_as_planted_when_the_leader_is_killed_at_the_split`
22 times, and found three causes. Its assertions, workload, seed and time scale are unchanged.

| Failure | Cause | Fix |
|---|---|---|
| Shares of 0.84 and 0.899, in 2 of 3 runs without load | The third split follows the second by 6 real seconds. The test killed the leader while the restarted node answered but did not vote yet, so the quorum was lost for 5 to 10 real seconds. | It waits until every coordinator votes, as an operator must. Seven runs alone or beside other tests then had 0.927 to 0.953. |
| Every group had one task | Under load, a recovery outlasted the workload. The test read the last family after the drain, which splits every job. | It keeps reading the families during a recovery. |
| Shares of 0.76 to 0.8996, with two or three clusters on three cores | At ten times real time, a delay of 0.25 s is a tenth of a lease's training. | `make test` runs it alone, after the other tests, which adds about 90 s. Load from outside the test run can still break its share. |

## `test_pause_loses_no_evaluation_without_min_sum_size`

It timed out waiting for a grant. Its first lease trained, so it had never paused an evaluation. Its box then reconnected without that lease, but the gateway
still expected the lease's update, and held the next one for up to `hold_seconds`. A box's later lease now replaces its expected one, and the test asserts that an
evaluation is in flight.

## Examined and left unchanged

- The bytes case of `test_credits.py` gives the same values to 14 digits under three hash seeds,
  and without NumPy's AVX code. The 89 simulations in it and in `tests/scheduling` had equal event
  counts in two runs that differed in both respects.

## `test_backup_is_complete_once_a_recovery_discards_a_lost_pinned_version`

It deleted both copies of a version under running nodes. Under load, one node's inventory preceded the other's, and the repair that it caused copied the blob from
a worker's memory, so nothing was lost: 3 of 3 runs that finished on a loaded machine. It now deletes them while the nodes are down, like the next test of its file.
