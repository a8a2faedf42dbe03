# 7.91: behind an https:// proxy a transfer timed out after 5 s

Fixed. A regression of the fix for 4.15; `92ef98a` does not have it.

- **Found by** the tester of the health changes, a model.
- **Symptom.** A submission whose replication took 8 s failed at every coordinator. With an `http://` proxy it succeeded.
- **Cause.** Transfers extend a 5 s timeout in the coordinator's TLS socket. Inside a proxy's TLS, urllib3 uses no such socket.
- **Fix.** The socket to the proxy extends the timeout in the same way. It costs nothing.
- **Test.** `client/test_stalled_transfers.py::test_transfer_through_an_https_proxy_outlasts_the_read_timeout`.
