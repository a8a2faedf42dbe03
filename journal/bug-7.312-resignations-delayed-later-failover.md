# 7.312: old resignations delayed an ordinary failover

Fixed. No release has it: it came with the fix of 7.294.

- **Found by** the tester of 7.294, a model.
- **Symptom.** Five real coordinators, three resignations for a cut-off site, then a minute without a fault. The follower that had not
  resigned was killed, and then the leader. The takeover took 4.65 s and 4.64 s, against a target of 2 s for grants.
  It took 1.16 s with that follower alive, and 0.6 s with three coordinators after one or two resignations.
- **Cause.** Followers could not tell a resignation from a failure, so the 4 s that order the rotation applied to both, without expiry.
- **Fix.** A resigning leader appends a last batch with `RecordResignation`. Without it, the delay is 0.4 s.
- **Rejected.** An expiry would have to exceed a site's longest timeout, an hour. With no delay at all, a coordinator that is still cut off
  would win as often as a healthy one.
- **Real processes.** One run each. The same case took 1.38 s, and 0.94 s with a paused leader. Five coordinators rotated in order through
  seven resignations. Three with a slow one did not alternate, though one term ended at once, as in the limits of 7.294.
- **Tests.** `test_earlier_resignation_does_not_delay_a_failover` failed first. The command sequences now log the new command.
- **Cost.** Format 3 has one more command. If that append fails, one election may leave the rotation's order.
