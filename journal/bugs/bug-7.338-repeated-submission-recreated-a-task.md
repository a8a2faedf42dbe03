# 7.338 The SDK's repetition of a submission recreated a deleted task

- **Found by:** the eighth tester of the client fixes, a model, on real processes.
- **Symptom:** A task that the SDK of 92ef98a had submitted was submitted again through a TCP proxy. The proxy held one message while another client deleted the task. If that was the reply with version 0, or the next request, the submission succeeded and the task existed again. The bug was never released.
- **Cause:** The second request of the fix of 7.311 read its own `Lomara-Start-Time`, so the leader saw a deletion before the request began. That request carries the earlier SDK's encoding, which lacks the order that a `NumPyClient` needs.
- **Fix:** Both requests carry the first one's start time, and each has its own idempotency key. In the real rerun, no deletion after the first read of that time was undone. A deletion before that read can still count as earlier than the call, as for any submission.
- **Test:** `test_repetition_has_the_start_time_of_the_first_request` in `tests/client/test_resubmission.py`, which failed first.
- **Cost:** None. Like every retry, it is protected only by upgraded coordinators, because earlier releases have no start time.
- **Real follow-up (a new tester, a model):** A proxy held or dropped one message of a real repetition while its task was deleted. None of 28 deletions was undone.
