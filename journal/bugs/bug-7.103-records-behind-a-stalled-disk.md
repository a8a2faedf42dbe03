# 7.103: access records queued without limit behind a stalled disk

- **Found by** a developer, a model, from a lead.
- **Symptom.** In a test, a save never returned while an earlier write of `access.json` hung. Each such save holds a record.
- **Cause.** The wait for the recorder's lock had no timeout.
- **Fix.** It fails after 30 s, when its sender has given up. The write itself may take any time.
- **Test.** `api/test_access_record.py::test_update_does_not_wait_forever_behind_a_stalled_write`.
- **Cost.** None.
- **Not reproduced.** A supervisor's disk waits have no timeout either, but the other nodes' requests to it do. With one
  of five supervisors blocked in a read, a real cold start served its task after 34 s.
