# 7.333 A busy fleet lost the evaluations of a task's last version

- **Found by:** the core tester, a model.
- **Symptom:** On real nodes with protocol clients and four other tasks, evaluations of 18 s in leases of about 30 s, with `train_seconds = 4`, were suspended for 14 to 29 s and expired. The version kept 1 of 6 and 0 of 6 evaluations. An idle fleet gave 6.
- **Cause:** Once every evaluation is leased, the job's demand is `none`, which has a paused job's priority. The leases resumed only `train_seconds` before their deadlines, and a finished task repeats no expired lease.
- **Fix:** Such a lease has the greatest value, and a starving job does not displace it. Changing the job's priority would not suffice, since a job without demand gets no priority after a failover. The real case then had 6 of 6 after 20 s. Cost: other tasks wait for these slots at once instead of later. That broke their share, so 7.347 replaces this fix.
- **Test:** `tests/scheduling/test_evaluation_leases.py:test_suspension_does_not_expire_an_evaluation_of_the_last_version`.
