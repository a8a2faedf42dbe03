# 5.4 Four equal synchronous tasks got 0.57

- **Found by:** the share tester, a model.
- **How it showed:** 0.57 simulated, and 0.42 and 0.63 for the worst task in real runs.
- **Cause:** a second lease of 113 s did not fit before the common seal at 180 s, so every box idled for a third of each round.
- **Fix:** the new command `DelayRound` (log format 3) holds a seal while an update that it would refuse is expected, for at most twice `round_seconds`. `scheduling/delays.py` extends a round when the idle slots gain more than the added time is owed. Jobs in phase with nearly equal leases are extended together, and wait for each other's versions.
- **Test:** `tests/scheduling/test_share.py`: `test_workload_keeps_every_promise[synchronous-equal]`, the failover test and the jitter test, which all failed first, and `tests/core/test_delays.py`. It is now 0.986 simulated, and 0.952, 0.944, 0.922 and 0.911 in four real runs.
- **Cost:** rounds of about 230 s in place of 180 s, with twice the updates an hour.

Extending each job by itself gave 0.986 simulated but 0.846 in a real run. The seals drifted apart, the first job to publish took up to all of the boxes, and the
lags then oscillated. A `speed_sigma` of 0.01 shows the same in the simulator. Variations of this workload [still miss](bug-K2-synchronous-share.md).
