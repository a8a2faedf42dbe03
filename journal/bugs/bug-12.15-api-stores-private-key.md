# 12.15: The API stored a bundle with a private key

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** Every site could then read the key.
- **Cause.** Only the SDK checked.
- **Fix.** The server runs the same check on each push. Stored bundles still open.
- **Tests.** `api/test_bundle_contents.py`, which failed before.
