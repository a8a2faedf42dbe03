# 16.91 A box did not leave a bulk address at which another server answered

- **Found by:** a model, as a lead. The gateway developer, a model, reproduced it with the box's client and real sockets.
- **Symptom:** The transfer failed with `too_large`, `invalid` or `unauthenticated`, although the box's own worker could serve it. Only a plain server behind a TLS client was left.
- **Cause:** An unreadable reply raised the same error as a worker's refusal, and a refused certificate ended the transfer at its first address. By the same code, a gateway took such a reply for the refusal of its sum.
- **Fix:** An unreadable reply is a `MalformedReplyError`, which every client treats as a failed connection. A box logs such an address and tries its others. It fails, and names the cause, once all of them are unusable.
- **Test:** `tests/transport/test_wrong_server.py`. Six of its eight cases failed before.
- **Cost:** A box whose own certificate is refused tries one more address first.
