# 9.6 One large read deposed the leader

- **Found by:** the overload tester, a model.
- **Symptom:** With 8,000 ended tasks, six scrapes of each coordinator's `/metrics` caused 12 leader changes. `/arrays` of the documented size could do the same.
- **Cause:** An answer was computed in one step of the event loop, and the followers took any silence of 0.5 s for a failure.
- **Fix:** Metrics, arrays, usage and the listings of tasks, results, versions, shares and a site's tasks are computed in steps of 10 ms. A leader that is busy in any other long step renews its head from a thread. See [admission](../admission.md).
- **Tests:** `tests/api/test_large_responses.py`, which failed before the fix, `test_only_a_working_leader_renews_its_head` and `test_follower_awaits_a_leader_for_as_long_as_it_renews_its_head`.
- **Cost:** A long listing is no longer of one moment, though each item is. A leader that spins forever is replaced after 10 s instead of 0.5 s.
