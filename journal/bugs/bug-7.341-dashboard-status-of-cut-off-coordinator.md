# 7.341: the dashboard reported no quorum in a cluster that had one

- **Found by** the tester of the fix for 7.316, a model, on real processes.
- **Symptom.** With the profile's first coordinator cut off from its peers, four of four status requests through `lomara dashboard` named no leader, while `lomara status` named one.
- **Cause.** As in 7.316: the proxy failed over only after status 503. The page of the nodes sends no other request that would cause that.
- **Fix.** The proxy also fails over after a status without a leader. Without any quorum, it now asks every coordinator. The real run passes.
- **Test.** `tests/api/test_dashboard.py`: `test_proxy_takes_the_status_from_a_coordinator_with_a_quorum`.
