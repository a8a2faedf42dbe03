# 16.86 `cluster recover` lost receipts although a majority survived

- **Found by:** the fault tester, a model, on real processes.
- **Symptom:** One of two survivors was paused for 2.5 s, or had just been started. The recovery used the other's older log alone, and 3 to 9 acknowledged updates were lost.
- **Cause:** The survivors were those that answered one probe of 1 s.
- **Fix:** It keeps asking the absent coordinators for 15 s, or for 3 s once a majority has answered. One that has answered stays a survivor, so the recovery fails if it falls silent. The command names the omitted logs.
- **Test:** `consensus/test_supervisor.py::test_forced_recovery_waits_for_a_survivor_that_misses_probes`.
- **Cost:** A recovery takes up to 15 s longer. A survivor that is silent for longer still counts as lost, since nothing tells it from one that is.
