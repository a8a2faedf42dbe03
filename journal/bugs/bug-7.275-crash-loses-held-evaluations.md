# 7.275 A gateway's crash lost its held evaluations

- **Found by:** the tester of 7.252, a model, on real processes. 92ef98a also holds them only in memory.
- **Symptom:** A gateway with `min_sum_size = 2` got SIGKILL while it held two of three evaluations. A task that only evaluates asked again. A training task's version, also its last, had no evaluation at all, and three `evaluate.no_evaluation` errors.
- **Cause:** A worker saved its pools only at an orderly stop, and boxes evaluate only a task's latest version.
- **Fix:** A thread saves each changed pool every 0.2 s. No evaluation may be in two means, so a pool's files are durably deleted before any part is reported or forwarded.
- **Tests:** `tests/gateway/test_held_evaluations.py::test_crash_keeps_the_held_evaluations`, and the crash and disk cases of `test_evaluation_forwarding.py`, three of which fail without the deletion. The real run lost two versions' evaluations before, and none after. With two gateways of two workers under 11 kills, stops and pauses, all 41 versions had the exact mean.
- **Cost:** A saved pool leaves one fsync later, and not at all while its file cannot be deleted. The unreleased file format has one pool per file.
- **Still open:** A crash loses what is in transit or not yet saved. Closing that needs an acknowledged transfer from the box on, and a repeated transfer could put an evaluation into two means. `test_crash_keeps_an_evaluation_that_has_just_been_forwarded` is expected to fail.
- **Follow-up:** A new tester, a model, found no wrong or repeated mean on real processes: 21 power losses around the deletion (an unlink was undone unless its fsync had ended), five returns with old files, a full disk and four stalls. The open window cost 9 of 236 evaluations there. A stall of 45 s gave `evaluate.no_evaluation`, as an outage does. Without the periodic save, the crash test fails at its mean.
