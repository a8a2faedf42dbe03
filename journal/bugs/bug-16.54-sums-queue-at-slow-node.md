# 16.54: Sums queue at one slow node, and every task loses half of its leases

- **Found by** the second cluster developer, a model, in [`consortium` at full size](../full-size-after.md#consortium).
- **Symptom.** Without a fault, the fleet had half of its leases for 215 s, and the share was broken.
- **Cause.** Gateways drew a worker without regard to its queue, and the leader limits all leases by the workers' mean queue.
- **Fix.** [A large sum asks for the backlog](../sum-backlog.md), and goes to the least.
- **Test.** `gateway/test_sum_backlog.py`. It was written after the fix, and the full-size run is the only reproduction on real processes.
- **Cost.** One more round trip for each sum of 3 MB or more, and up to 2 s if its first worker does not answer.
