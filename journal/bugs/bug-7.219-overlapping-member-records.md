# 7.219: a restart could restore the members of a sum that was never sent

Fixed.

- **Found by** the tester of the fix of 7.165, a model, from reading. It was reproduced on the files alone, not on real processes.
- **Cause.** A save of a sum's members that times out can still finish. The next attempt may have a further member, and has its own record.
  After a restart, the order of the directory decided which record counted.
- **Effect.** The gateway could offer a sum that differs in one box from one that had left. An honest leader refuses it, but the gateway's rules must hold whatever the cluster asks.
- **Fix.** A restart drops the updates of records that overlap. None of them has a receipt.
- **Test.** `gateway/test_members_failure.py`, which failed first.
- **Follow-up.** A new tester, a model, ran the case under 7.218. It did not force overlapping records.
