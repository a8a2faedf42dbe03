# 4.25 and K8: no quorum on a busy machine

- **Found by** the recovery tester, a model. The history tester suspected the retries.
- **Showed** as no quorum after 180 s on one core beside six busy loops.
- **Cause.** A request that timed out closed its connection, so each retry cost etcd a TLS handshake, and these
  piled up while it started. The fixed timeout of [4.10](bug-4.10-slow-log-read.md) can add to it; the two were
  not measured separately.
- **Fix.** In `connections.py` an abandoned request runs on for 7 s and returns its connection. Each server gets
  one handshake at a time and at most 16 requests. After 3 s without a quorum, retries slow from 30 to 150 ms.
- **Tests.** Both in `test_connections.py` fail at 92ef98a. The tester's case had a leader after 62 s.
- **Cost.** After a link that dropped packets heals, a pending handshake can delay the next by up to 7 s. The
  longest gap in grants under kills and pauses of the leader was 1.55 s in 11 faults, against 1.58 s in 10 before.
