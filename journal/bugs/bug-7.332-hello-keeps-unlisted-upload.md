# 7.332 A hello did not end an unlisted lease that was uploaded

- **Found by:** the core tester, a model.
- **Symptom:** A real worker was killed with a received update, and its box, a protocol client, restarted with empty lists. The task needed that box, and published 138 s later in both runs. Without the box's `release` it took 3 s.
- **Cause:** `_drop_lease` decided a lease only through `release_lease`, which ignores one that holds no capacity. It stayed open until 120 s past its deadline.
- **Fix:** `join_box` rejects it, unless a gateway's sum has reserved it. The simulator's boxes relied on the bug, and now list their uploads. The real case then passed. Cost: a box that forgets an upload loses it even if a worker or gateway still has it, as the protocol page says.
- **Test:** `tests/core/test_lease_states.py:test_hello_abandons_an_unlisted_upload_unless_a_sum_has_reserved_it`.
