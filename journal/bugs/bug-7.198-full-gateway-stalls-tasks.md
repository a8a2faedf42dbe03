# 7.198 A gateway with a full disk stalled its site's tasks

- **Found by:** a tester, a model, on real processes. The fix of 7.144 caused it, and no release has it.
- **Symptom:** With the gateway's state on a full file system, a task of three boxes published no version in 40 s. 92ef98a published 13.
- **Cause:** A sum waited for its egress entry, while the gateway looked healthy. It kept its boxes and their updates, although they could have used the nodes.
- **Fix:** After 10 s of failed writes a worker leaves the cluster, as it does when it reaches no worker. Each second it tries to write a `resumed` entry, and returns once that succeeds.
- **Tests:** `tests/gateway/test_egress_failure.py`, which failed first, and `test_gateway_is_offline_while_it_cannot_write_its_egress_log` in `tests/gateway/test_partial_failures.py`.
- **Real processes:** the same run published 7 versions in those 40 s, and the gateway returned afterwards.
- With `min_sum_size`, a full disk already stops a sum at the record of its members: see 7.218.
- **Follow-up tester, a model:** A real gateway of two workers left the cluster on a full tmpfs, and the task kept publishing through the nodes. It could not restart there: see 7.260.
