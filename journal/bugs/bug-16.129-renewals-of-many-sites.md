# 16.129 A burst of renewals from many sites delayed every command

It is the case that the fix of [16.123](bug-16.123-mass-enrolment-collapses.md) left untested, and it also occurs before that fix.

- **Found by:** a tester of that fix, a model, on three real nodes that shared four busy cores with the clients.
- **Symptom:** 1,000 clients of 40 sites renewed at once, with a timeout of 5 s, and retried after up to 12 s. After 40 s, 285 and 940 had a certificate in two runs. In three runs of `cc944416`, 725 to 998 had one. An operator's command took up to 27 s, and up to 19 s on that commit. Another tenant kept its receipts, and there was no election.
- **With other load:** Beside 500 concurrent enrolments and a tenant's 1,000 submissions, only 181 renewals and 230 enrolments succeeded in 68 s, and two of the operator's commands failed after 30 s of retries.
- **Controls:** 1,000 enrolments, 500 at a time, delayed the operator's commands by at most 1.5 s. The first 2,400 renewals at a mean of 200 a second delayed them by at most 0.6 s. After them the client process seemed saturated, so that run does not decide whether real agents cause it. They retry only after 60 s.
- **Cause:** The limit on forwarded actions is for each flow, and each site is one. The followers had about 740 open files each, and the leader used over 90% of its core. A busy coordinator's profile was mostly TLS handshakes.
- **Fix:** All boxes' actions share one limit on each follower.
- **Real runs:** One of each, side by side. With the fix, all 1,000 had a certificate at 39 s, and the operator's last commands took about 1 s. Without it, 770 had one at 73 s, and a command took 18 s. Nearly every first attempt still timed out.
- **Cost:** One site's burst can delay another's renewal.
- **Test:** `api/test_action_limit.py::test_renewals_of_many_sites_share_the_limit`, which failed before.
