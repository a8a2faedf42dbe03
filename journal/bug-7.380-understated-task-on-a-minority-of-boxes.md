# 7.380 An understated task on a minority of the boxes keeps a later task off them (open)

**Finder.** The follow-up tester of 7.367, a model.

**How it showed.** On a real cluster at `time_scale = 8`, with dropouts and a killed leader, a task declared `train_seconds = 30` and
took 200 s on 27 of 60 boxes. Another tenant's later task, with a correct 200 and all 60 boxes, got 0.57 in every window of 900 s,
although slots were idle. With `max_staleness = 0` it got 0.53 and 0.54, and 0.99 beside a correct task. Changing the first
task's `train_seconds` when the second arrived gave 0.97.

**Cause.** That of 7.367: the first task's error stays in its boxes' slowdowns. That fix reads the median of the new task's boxes,
which a minority does not move. The new task gets no lease there, so nothing corrects them. It is no regression: four simulated
cases with 40% of the boxes give the same shares at `7e2f9ce`. An overstated first task gave a synchronous one 0.88 at both commits.

**Fix.** None was attempted. One could move the median slowdown of each job's boxes into that job's training time. That also changes
what other jobs expect of sites that really are slow, so it needs the sweeps, and there was no time to run them twice.

**Test.** `tests/scheduling/test_understated_training.py::test_new_task_keeps_its_share_if_an_understated_task_has_a_minority_of_boxes`,
a strict expected failure.
