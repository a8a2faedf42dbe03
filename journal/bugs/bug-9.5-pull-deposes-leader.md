# 9.5 Pulls deposed the leader

- **Found by:** the overload tester, a model.
- **Symptom:** Four waves of 16 pulls of 200 MB caused four leader changes, and four of the pulls failed.
- **Cause:** Each download decrypted and encrypted up to 32 MiB in one iteration of the leader's event loop, and an append needs several iterations. Submissions, their copies and large answers did the same.
- **Fix:** All of a coordinator's transfers together move one chunk of 1 MiB in an iteration. The tenants take turns, and on the leader they have the lowest priority. See [admission](../admission.md).
- **Tests:** `test_transfers_move_one_chunk_in_an_iteration`, which failed before the fix. The script now gives no leader change and 64 complete pulls.
- **Cost:** The bytes still use the coordinator's core, so a pull through a saturated leader is slow.
