# 7.163: a gateway did not start if its first coordinator's name did not resolve

Fixed. `92ef98a` has the same code.

- **Found by** a tester, a model, from reading.
- **Symptom.** A real gateway without `host` exited with "no route to" the first coordinator in its profile, although the other
  two answered. It could thus never learn the current list.
- **Cause.** It derived its own address from the route to that coordinator only.
- **Fix.** It tries each coordinator in turn. The same gateway then started and refreshed its list.
- **Test.** `gateway/test_source_host.py`.
- **Duplicate.** The tester of the operator's tools, a model, showed it on real processes as 7.196.
