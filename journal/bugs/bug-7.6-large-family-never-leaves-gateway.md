# 7.6 A large merged job's updates never left the gateway

- **Found by:** the clients and connectors tester, a model.
- **Symptom:** 64 tasks, five boxes and k = 5: no sum and no error.
- **Cause:** The 512 KiB header capped a sum below k, and the even division made groups under k.
- **Fix:** A sum may have 2k - 1 members, in a header of up to 16 MiB that only gateways may send. A frame to the leader is limited by size.
- **Test:** `tests/gateway/test_rules.py:test_every_update_of_the_largest_family_finds_a_sum`.
- **Cost:** Log entries of a few megabytes while such a family measures affinity.
