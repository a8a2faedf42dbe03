# 16.123 With 1,000 concurrent enrolments, almost none succeeded

- **Found by:** a tester of limits, a model, on three real nodes that shared three busy cores with the clients.
- **Symptom:** 1,000 clients enrolled at once, and retried after a timeout or a 503. The rate fell from 80 a second to 0 within a minute, and stayed there. In a second run it was 15 a second. Another tenant kept its receipts.
- **Cause:** A follower opened a connection to the leader for each concurrent action. The leader spent 85% of its samples in TLS handshakes, so attempts timed out after 3 s. That closed their connections, and each retry needed another handshake.
- **Fix:** A follower passes at most 64 actions of one flow to the leader at once, as it does 32 reads. Others wait for up to 3 s, and then get `overloaded`.
- **Test:** `api/test_action_limit.py`.
- **Real run:** 8,000 enrolments took 64 s, with the leader killed midway, and the leader used under 70% of its core.
- **Cost:** A tenant with over 64 actions at one follower of a stalled leader is refused after 3 s instead of 8. The limit is for each flow, so boxes of many sites that renew at once can still need more connections: see [16.129](bug-16.129-renewals-of-many-sites.md).
