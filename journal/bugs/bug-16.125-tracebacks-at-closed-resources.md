# 16.125 A leader's pause and a gateway's shutdown logged tracebacks

- **Found by:** the record tester, a model, on real processes.
- **Symptom:** A leader that continued after a pause logged an error for a link's upgrade. A stopping gateway logged "cannot schedule new futures after shutdown". Neither had another effect.
- **Cause:** The link's peer had disconnected before the answer. The gateway's cancelled fetch of a model started a disk call after its threads were closed.
- **Fix:** A failed upgrade ends the request without an error. A disk call after `close` is cancelled, like those that were queued.
- **Tests:** `api/test_link_acceptance.py` and `storage/test_closed_disk_threads.py`, which failed before.
- **Real run:** 15 upgrades that were abandoned during pauses of the leader logged 15 tracebacks before, and none after. The gateway's shutdown was not repeated.
- **Cost:** None.
