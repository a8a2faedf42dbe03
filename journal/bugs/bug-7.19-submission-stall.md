# 7.19: a stall of 3 s restarted a submission

- **Found by** the tester of clients and connectors, a model.
- **Symptom.** A model of 25 MB could not be submitted on a link that stalled for 3 s after every 15 MB.
- **Cause.** urllib3 applies the connect timeout of 2 s to each write of a body.
- **Fix.** `client/stalls.py` repeats the socket call that timed out, under the rule of 4.15.
- **Tests.** `client/test_stalled_transfers.py::test_upload_continues_after_a_stall`.
- **Cost.** An upload fails after 120 s instead of 2 s if no coordinator answers.
