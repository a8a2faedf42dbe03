# 7.382 A site's pause dropped its last box's evaluation

- **Found by:** the follow-up tester of [7.370](bug-7.370-evaluation-counts-after-site-pause.md), a model, with real agents, and then with a real node, a real gateway and scripted boxes. It also showed without that fix.
- **Symptom:** With `min_sum_size = 2`, two of three boxes had sent losses of 0 and 1 when their site paused. After the resumption the third sent 2, which never counted: the version had 0.5 from two boxes. A pause of 2 s sufficed for a training task. After one of over 600 s, a task that only evaluates did not finish. Without the pause, both had 1 from three boxes.
- **Cause:** A pause, or the end of the site's hours, removes the datasets from its boxes' capacities. The leader therefore expected no further box, and the mean left.
- **Fix:** A pool waits for a paused box as for any box without a lease. Both real cases then had 1 from three boxes, and the task finished. Pools exist only in format 3.
- **Test:** `test_pool_waits_for_the_last_box_of_a_paused_site` in `tests/core/test_min_sum_size.py`, which failed first.
- **Cost:** The other boxes' results appear up to 600 s later, or after the resumption if a task that only evaluates needs the box.
- **Limit:** A withdrawal is taken to be permanent, so the mean leaves. After a `rejoin`, the last box is a late box of [2.14](bug-2.14-pooled-evaluation-counts-as-one.md).
- **Follow-up:** A new tester, a model, left a site paused, or outside its hours, for over 800 cluster seconds, with a real node, real gateways and scripted boxes. A training task's mean had left by then. A task that only evaluates and needs the paused box waits without a limit, and its status names the paused site. It could not finish before the fix either, but it now shows none of the site's results meanwhile. The mean left within 5 real seconds of a lower `evaluation_box_count`, a withdrawal, a cancellation, another site's evaluation, or the last box's evaluation once the hours began.
