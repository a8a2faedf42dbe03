# 7.166 A forked client received another process's answer

- **Found by:** a tester of clients, a model.
- **Symptom:** Four children of one process each pulled their own task over a link with a round trip of 60 ms. In 3 of 120 pulls the model was another task's, with a valid digest. On loopback, none of 240 was.
- **Cause:** Each child inherited the pooled TLS connection with the same sequence numbers, so any of them could read the first response.
- **Fix:** A session creates new pools when its process ID has changed.
- **Test:** `tests/client/test_calls.py:test_forked_child_opens_its_own_connection`.
