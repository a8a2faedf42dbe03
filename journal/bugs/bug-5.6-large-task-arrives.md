# 5.6 A late task with long leases got two thirds of its share

- **Found by:** the share tester, a model.
- **How it showed:** 0.67 simulated, and 0.65 and 0.62 in real runs.
- **Cause:** three causes. Its leases nearly fill their time limit, so each box waited for a fresh version. The guard on revocations judged the first seconds of the other tasks as whole windows. A box also gave the slot away during the seconds before a receipt.
- **Fix:** a lagging job that is owed most of its boxes gets later deadlines, and its rounds wait for those leases. The guard judges complete windows and the present one. A box may keep a slot until the receipt.
- **Test:** `tests/scheduling/test_share.py`: `test_workload_keeps_every_promise[large-task-arrives]`, which failed first. Two real runs then gave 0.905 and 0.881. With the fixes of [K1](bug-K1-generated-workloads.md), three gave 0.904, 0.929 and 0.919. `long-leases-arriving-without-room` in `tests/scheduling/test_generated_share.py` covers boxes without room, and was a strict expected failure.
- **Cost:** 40 versions in place of 48 in that workload.

The margin is thin: neighbouring designs gave 0.87 to 0.93, and boxes without room gave 0.897 until [old lags expired](bug-K1-generated-workloads.md). They now pass by under 0.01, simulated. [Other workloads](bug-K4-boxes-without-room.md) on such boxes still miss. Crediting a victim's future surplus in the guard gave 0.899, and was dropped.

A real worker holds an update for up to 15 s, and the simulator's for 2 s. Keeping the slot for 15 s more gave 0.915 and 0.897 in real runs, but two of the seven simulated seeds then missed, so it was dropped.
Next: let the worker store at once the update of a job that lacks boxes.

The follow-up tester of the scheduler, a model, read the change and ran its tests, but did not repeat this case on real processes.
