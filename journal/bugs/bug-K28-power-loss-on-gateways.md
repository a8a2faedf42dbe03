# K28: a power loss discarded a gateway's held updates

Fixed. Both releases have it. No acknowledged update was lost.

- **Found by** the developers, who are models. See faults.md, "Power loss".
- **Symptom.** After a power loss, gateways dropped 249 damaged updates, and 46 were never acknowledged.
- **Cause.** Held updates were never fsynced.
- **Fix.** Each second, one thread fsyncs the new updates that are still held. An fsync before the update joins its sum
  would make every receipt wait for the gateway's disk.
- **Test.** `gateway/test_power_loss.py` checks the calls, and fails with the fix reverted. It first passed although no worker
  called `sync_updates`, so it now also watches a real gateway. The run with real power losses was not repeated.
- **Limits.** An update that arrived in the last second is sent again by its box if the
  lease's deadline allows, as after a crash.
- **Partial uploads** survive a restart too: see [resumed-uploads.md](../resumed-uploads.md).
