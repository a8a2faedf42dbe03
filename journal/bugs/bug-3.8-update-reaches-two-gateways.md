# 3.8 A box sent its whole update to a second gateway

- **Found by:** the sites tester, a model.
- **Symptom:** A gateway was paused just before an upload's last byte. Afterwards two gateways held the update.
- **Cause:** Only a redelivery checked `min_sum_size`. The upload's own retries moved on whenever a reply was missing.
- **Fix:** An exclusive upload stays with the address that is sent its last byte. If the lease leaves that address, it ends as uploaded and the box asks the leader.
- **Test:** `tests/agent/test_repeated_upload.py:test_exclusive_upload_moves_to_another_worker_only_before_its_last_byte`.
- **Cost:** The update is lost if that gateway stays away.
