# 7.245: a failed deletion could leave a sent sum's updates without their record

Fixed.

- **Found by** the tester of the fix of 7.219, a model, from reading. It was reproduced with a sum writer on real files, not on real processes.
- **Causes.** If the deletion of a deferred sum's record timed out, the sum was sent later without a new record, and the deletion could still finish.
  A finished sum's record was also deleted although a member's file could not be.
- **Effect.** As in 7.219, a restarted gateway could offer a sum that overlaps one that had left. An honest leader refuses it.
- **Fix.** The next attempt always saves its record, after any deletion that still runs. A record is deleted only after its members' files.
- **Test.** `gateway/test_members_deletion.py`. Both cases failed first.
- **Follow-up.** A new tester, a model, ran the case under 7.218: no lease was in two different sums.
