# 7.269: a site's election timeout reset while other coordinators led

Fixed. No release has it: it came with the fix of 7.227.

- **Found by** the tester of that fix, a model, from reading. It takes hours, so it was not run on real processes.
- **Symptom.** A site that no leader can serve would cause a burst of elections again every few hours, not one election an hour.
- **Cause.** An hour as a follower counted as an hour without a cut-off site. Long timeouts of the other coordinators thus reset this one's to 15 s.
- **Fix.** Only time as the leader counts.
- **Test.** `test_site_timeout_resets_only_after_an_hour_as_the_leader`, which failed first.
- **Cost.** A coordinator keeps a doubled timeout until it has led for an hour.
- **Follow-up.** A new tester, a model, read it, and made the timeouts and their resets per site (7.288). Its test still passes.
- **Real follow-up (a new tester, a model):** With a site that never reached the leader, 13 real terms grew from about 25 s to 244 s. The reset after an hour was not run.
