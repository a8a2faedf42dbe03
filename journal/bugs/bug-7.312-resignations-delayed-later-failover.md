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
- **Review** by a new tester, a model, on three real coordinators under submissions. No acknowledged task was lost. Each fault began when the
  record reached an etcd member's write-ahead log: peer traffic held for 0.4 s or 4 s, that member's node killed, or all nodes killed.
  Snapshots at the record's index loaded. Resignations also worked around a backup and a restore, and during an upgrade from 92ef98a.
  The command sequences are as strict: all 40 seeds give the same states after every step as before.
