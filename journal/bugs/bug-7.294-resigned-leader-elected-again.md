# 7.294: resignations did not pass the leadership to every coordinator

Fixed. No release has it: it came with the fix of 4.1.

- **Found by** a tester of 7.288, a model. The next tester, a model, reproduced it on real processes and found the second case.
- **Symptom.** A leader resigned for a cut-off site and won its own election, so the site waited for a doubled timeout. That happened in both
  runs with one of three coordinators dead and another slow, and not in the run without the slow one. Second, once the sites' timeouts reached
  60 s, two of three healthy coordinators alternated for four terms, and the site that reached only the third had no leader.
- **Cause.** A resignation delayed a coordinator's takeover by 4 s for 60 s. With short timeouts every coordinator had that delay,
  and with long ones only the last leader had it. Among equals the fastest won.
- **Fix.** The delay counts elections instead of seconds. It is 8 s in the election that the resignation causes, and 4 s in the next n - 2,
  for n coordinators. Consecutive resignations therefore try each coordinator.
- **Rejected.** The first attempt only doubled the resigning leader's delay. Two coordinators still alternated on real processes.
- **Real processes.** One run each. In the first case the leader changed at all four resignations. Three coordinators rotated in order
  through eight resignations, and five through seven. The five had each new leader within 0.8 s; that took about 5 s before if all had resigned recently.
- **Tests.** `test_resignations_rotate_through_all_coordinators` and `test_resigning_leader_waits_for_a_follower_that_resigned_before_it`
  fail without the fix, and the first also with the rejected attempt. Each passed 20 of 20 runs under CPU load.
- **Cost.** The delay no longer expires with time. An election takes 4 s longer if every live coordinator has resigned in the last n - 1 terms,
  and 8 s longer if only the resigning leader is left.
- **Limits.** A coordinator that is too slow to lead loses its term at once. One that was stopped for 0.3 s of each 0.35 s was deposed after 1 s in one term.
- **Follow-up.** The delay also slowed ordinary failovers. See 7.312.
