# 16.47 An overdue asynchronous round leased no partners for `min_sum_size`

- **Found by:** the quorum developer, a model, when a change of the takeover's timing changed a seeded run.
- **Symptom:** A round lacked one update, and only a site with two gateways and `min_sum_size = 3` could send it. The task published nothing for 60 s.
- **Cause:** Only a synchronous round counted a sum's partners as missing. The job got one lease at a time, and the gateway dropped each lone update at its deadline.
  The seeded gateway also ignored its directory, so it never dropped one, and the test did not model that rule.
- **Fix:** Every overdue round counts the partners. The seeded gateway gets its directory, as a real one does.
- **Tests:** `test_lone_lease_of_a_pooled_site_leaves_its_partners_missing`, and seed 17 of `test_no_sums_overlap_and_tasks_continue_after_faults_that_follow_a_sum`.
- **Cost:** An overdue round can get up to `min_sum_size - 1` further leases at each such site.
