# 7.367 An understated `train_seconds` cost another tenant's new task its share

**Finder.** The core tester, a model.

**How it showed.** On a real cluster at `time_scale = 12`, a task declared `train_seconds = 30` and took 200 s. After 800 s
another tenant submitted a task with a correct 200. It got almost no lease for its first round, although slots were idle,
and 0.75 and 0.76 in its first window. With a correct first task it got 0.95.

**Cause.** `_record_training` explains a training time as the job's time multiplied by the box's slowdown, which all jobs
share. Part of the first task's error stayed in every slowdown, so no lease of the new task seemed to meet its deadline.

**Fix.** `train_seconds` is defined for a box of median speed. If the median slowdown of a new job's online boxes exceeds 1.5,
the job's first estimate is divided by it. Below that, nothing changes. A new job whose boxes really are that slow starts
from its declared time, as on boxes that were never measured.

**Not tried.** Renormalizing all slowdowns continuously would change every schedule. In 11 simulated combinations of error,
`max_staleness` and arrival time, the least share rose from 0.54 to 0.99 without it.

**Test.** `tests/scheduling/test_understated_training.py`.

**Follow-up.** Another tester, a model, added dropouts and killed the leader 20 s after the submission, on a real cluster at `time_scale = 8`.
The new task got 0.97. The bug remains if the understated task has under half of the new task's boxes, which is 7.380.

The simulated sweeps after 7.365 to 7.367 kept the share on 400 of 400 plain workloads, 16 of 16 hard ones, 98 of 100 generated ones, 83 of those
without suspension, and 35 of 100 extreme ones. All 85 misses, with `unreliable-declarations`, have the same figures at `7e2f9ce`.
