# K28: a power loss discarded a gateway's held updates

Fixed for held updates. Both releases have it. No acknowledged update was lost.

- **Found by** the developers, who are models. See faults.md, "Power loss".
- **Symptom.** After a power loss, gateways dropped 249 damaged updates, and 46 were never acknowledged.
- **Cause.** Held updates were never fsynced.
- **Fix.** Each second, one thread fsyncs the new updates that are still held. An fsync before the update joins its sum
  would make every receipt wait for the gateway's disk.
- **Test.** `gateway/test_power_loss.py` checks the calls, and fails with the fix reverted. It first passed although no worker
  called `sync_updates`, so it now also watches a real gateway. The run with real power losses was not repeated.
- **Limits.** An update that arrived in the last second, or an incomplete upload, is sent again by its box if the
  lease's deadline allows, as after a crash.
- **Open.** A partial upload survives no restart: `test_partial_upload_resumes_after_a_restart` is a strict xfail. That breaks
  no promise, since only held updates are said to survive. Checkpoints were designed and not built. Every upload would need periodic
  fsyncs, also those that now stay in memory. A box that has time starts again elsewhere within seconds, and the leases that were lost
  had a margin of about 3% (faults.md), which a reboot exceeds. So they would help mainly boxes that require a gateway.
