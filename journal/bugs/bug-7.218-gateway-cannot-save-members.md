# 7.218: a gateway that could not save a sum's members kept its boxes from another gateway

Fixed.

- **Found by** the tester of the fix of 7.165, a model, on real processes.
- **Symptom.** With two gateways and `min_sum_size = 2`, the disk of the one that held every box's update stalled. A task with 4 s rounds
  published nothing for the 44 s of the stall.
- **Cause.** A sum waits for the record of its members, and a box never sends such an update again. The leader moved the leases, but the
  gateway kept the updates, so their boxes kept waiting. A full disk has the same effect, and causes no exclusion at all.
- **Fix.** The worker leaves the cluster after 10 s of such failures, as in 7.198, if its site has another gateway. Its boxes then get new
  leases there. It saves an empty record each second, and returns once that succeeds. A site's last gateway stays, because its boxes have no other path.
- **Real processes.** Versions resumed during two of three such stalls, and during one with failing writes. The third stall ended after 31 s, before they did.
- **Test.** `gateway/test_members_failure.py`, which failed first.
- **Follow-up.** A new tester, a model, took the directory of held updates from the busy one of two real gateways. Rounds of 3 s resumed after 21 s, without an
  election, and the gateway returned with its directory. After five further kills, no lease was in two of the 51 sums.
