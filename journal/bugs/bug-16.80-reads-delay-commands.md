# 16.80 A flood of reads delayed an operator's commands by 40 s

- **Found by:** the status developer, a model, on real processes.
- **Symptom:** At 600 reads a second of one member, nearly none was answered, `pause` timed out in its TLS handshake, and 75 statuses reported no quorum.
- **Cause:** A coordinator forwarded every read at once, each on its own connection, and only the leader refused them.
- **Fix:** A coordinator passes 32 reads of a tenant at once. The others wait there for 2 s, and then get `overloaded`. The [figures](../bounded-reads.md) follow each change.
- **Test:** `api/test_slow_status.py::test_surplus_reads_are_refused_without_reaching_the_leader`. It needs the new constant, so only the real run was seen failing.
- **Cost:** A tenant's reads on one coordinator are limited to 32 in each round trip to the leader.
