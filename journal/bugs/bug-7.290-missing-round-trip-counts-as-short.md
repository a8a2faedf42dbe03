# 7.290: frames without a round trip counted as short round trips

Fixed. No release has it: it came with the fix of 7.234.

- **Found by** the tester of that fix, a model, on real processes.
- **Symptom.** Two of three aggregators ran 92ef98a, and all three had a round trip of 1.6 s. The upgraded one was excluded for it.
- **Cause.** Earlier releases, and workers with a large backlog, send no `order_time`. That counted as proof of a fast leader.
- **Fix.** Only measured round trips count toward the majority of short ones. The real case then excluded no node for its round trip.
- **Test.** `test_round_stays_if_the_other_nodes_report_no_round_trip`, which failed first. The test of a stalled leader now gives the
  other nodes short round trips, or it would pass without its rule.
- **Cost.** A long round trip excludes no node until over half of the aggregators are upgraded and have short ones.
- **Follow-up.** A new tester, a model, found the changed test of a stalled leader as strict as before: it fails without the `is_resumed` rule.
  Two new tests in `api/test_worker_link.py` cover the worker's `order_time`, and its absence with a large backlog. Mixed releases were not run again.
