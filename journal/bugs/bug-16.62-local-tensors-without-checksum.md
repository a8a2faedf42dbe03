# 16.62: A damaged file of local tensors was used unnoticed

- **Found by** a reviewer, a model, as a lead. The agent's developer, a model, reproduced it.
- **Symptom.** After one flipped bit in `local-tensors/`, a lease got the changed value, and trained or evaluated with it. A damaged name could give a tensor its initial value.
- **Cause.** The file had no checksum, and exists on no other machine.
- **Fix.** Its recorded origin has a digest of the names, types and values. A mismatch or an unreadable header fails the lease with `local_tensors_corrupt`. The file stays, and the log names it.
- **Tests.** `test_damaged_values_fail_the_lease_and_are_kept` and `test_values_without_a_digest_are_read`.
- **Cost.** The agent copies and hashes the local tensors once more before and after each lease. Files of 0.5.0 have no digest until their next update.
