# 7.345 A lease waited for a rejected update that its gateway held

- **Found by:** the reviewer of 7.326, a model, on real processes.
- **Symptom:** With `min_sum_size = 2` and `int8`, a change of `config` rejected a held update. Its box's lease of the next version then kept its slot without training until a slow box had uploaded. It took 27 s and 26 s, against 0.8 s with the `native` encoding. The bug was never released.
- **Cause:** Since 7.326 the lease waits for the earlier update's answer. The gateway withholds a Resolve of an update that it holds, and the leader does not tell it of the rejection.
- **Fix:** A grant shows that the box's earlier updates of that job are decided, so the gateway's worker stops holding them.
- **Test:** `test_grant_of_a_later_version_releases_the_boxs_rejected_update` in `tests/gateway/test_held_updates.py`, which failed first.
- **Real run:** The lease takes 0.8 s, and the case of 7.326 still gives the right sums.
- **A moved box:** One that got the grant from another worker, and then moved to the holder, still waited. The leader now sends a gateway the rejection of each update that a joining box lists. The test's case with two workers failed first. A report that only asks for the answer would replace both rules, but an earlier release's leader cannot decode it.
