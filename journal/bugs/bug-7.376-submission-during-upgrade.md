# 7.376: a submission through an upgraded follower failed while d384105 led

- **Found by** the tester of the operator's tools, a model, in a rolling upgrade with random requests.
- **Symptom.** The leader answered 500. The SDK failed over to an earlier coordinator, but a client with one address failed.
- **Cause.** Since the fix of 7.292, the follower sent `list_storage_targets` only the tenant. That leader decodes a whole spec.
- **Fix.** The follower sends the spec again, as 92ef98a does. The real run passes with a leader of either release.
  The periodic hold of 7.292 still sends only the tenant: d384105 has no such hold, and the follower ignores the error.
- **Test.** `tests/compatibility/test_mixed_cluster.py`: `test_follower_sends_the_spec_that_the_first_release_needs_for_storage`.
- **Follow-up** (a new tester, a model). The real run passed again with both releases. Bundle tasks that were submitted at each stage of a rolling upgrade from 92ef98a published the right values.
