# 7.9 `bundle push` accepted private keys

- **Found by:** the clients and connectors tester, a model.
- **Symptom:** A key was pushed if its file began with a byte-order mark, an empty line or `Bag
  Attributes`.
- **Cause:** The check required the PEM header at the first byte.
- **Fix:** It also finds a header that key material follows anywhere in a file, in UTF-16, JSON and
  source code too. Binary key formats are not recognized.
- **Test:** `tests/protocol/test_bundles.py`: `test_private_key_is_refused_however_it_is_saved`.
- **Cost:** A bundle with an example key in its code is refused.
