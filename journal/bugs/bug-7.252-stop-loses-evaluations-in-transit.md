# 7.252 A gateway's stop lost the evaluations in transit

- **Found by:** the tester of 7.147, a model. The tester of 7.238 and 7.242, a model, reproduced it.
- **Symptom:** Three real agents were 100 ms from a gateway with `min_sum_size = 2`. Its worker got SIGTERM, as at a renewal, just after they had sent their evaluations. The version had none, and 3 without the signal.
- **Cause:** A stopping worker aborted its connections, its forwarding and its link at once. A box sends an evaluation only once.
- **Fix:** The worker first closes each WebSocket with a handshake, and handles what precedes the box's close frame. It also waits for evaluations between workers, and until its reports are committed. Agents need no change.
- **Rejected:** A box that sends its evaluation again could put it into two means, whose difference reveals a box.
- **Cost:** A stop takes up to 2 s longer, and the gateway kills its workers after 5 s instead of 3 s.
- **Test:** `tests/gateway/test_held_evaluations.py::test_stop_keeps_the_evaluations_in_transit`, which failed first. `tests/gateway/test_draining.py` has each wait. The real run now has 3 evaluations, also with agents of 92ef98a, and without `min_sum_size`, where it had none too.
- **Limit:** As after a crash, an evaluation is lost if its connection breaks, or stays silent for those 2 s.
- **Follow-up (a new tester, a model):** `test_draining.py` fails without the wait and without each of its four conditions. The real-process test now stops the clocks of both timeouts, which that file checks, so load cannot fail it. It still fails without the wait.
