# 4.15: a transfer waited 120 s for a paused coordinator

- **Found by** the history and recovery testers, both models.
- **Symptom.** `pull_model` took 120 s and a backup 160 s.
- **Cause.** One read timeout served both slow and stopped coordinators.
- **Fix.** After each 5 s without progress the SDK probes `/healthz`, and leaves its coordinator only if that is
  silent while another answers. The pull then took 7 s.
- **Tests.** `client/test_stalled_transfers.py`.
- **Cost.** About two small requests for each 5 s of a stall.
