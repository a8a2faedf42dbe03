# 7.96 A box reported a refused certificate for a correct gateway

- **Found by:** a developer, a model, in the log of a failed test.
- **Symptom:** A box that started just after its site's first gateway logged "cannot use a gateway:
  the server's certificate was refused: self-signed certificate in certificate chain". It used the
  gateway a few seconds later.
- **Cause:** A coordinator sends the gateways' CA only once its replica has the site's gateway. A
  worker can list the gateway earlier. The box then asked again, but it sends at most one such
  request a second, and it connected although it still had no CA.
- **Fix:** The search for a gateway makes no connection without the CA, and logs that reason.
- **Test:** `tests/agent/test_selection.py`.
