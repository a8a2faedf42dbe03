# 7.288: one site's elections delayed another site's

Fixed. No release has it: it came with the fix of 7.227.

- **Found by** the tester of that fix, a model, from reading. The next tester, a model, reproduced it on real processes.
- **Symptom.** After five elections for one site, another site that was cut off from the leader waited 37 s instead of about 21 s.
  More elections would have made that an hour.
- **Cause.** A coordinator had one timeout for all sites.
- **Fix.** Each site has its own, with its own reset. An election doubles those of all sites that are cut off then. The wait was 20 s.
- **Tests.** `test_elections_for_one_site_do_not_delay_anothers` and `test_site_timeout_resets_while_another_site_is_cut_off` failed first.
- **Cost.** Sites that are cut off at different times each cause their own first elections.
- **Follow-up.** A new tester, a model, ran two sites that each reached one of three or five real coordinators. Each coordinator's timeouts doubled as designed.
  It found 7.294. It only read the reset after an hour (7.269).
