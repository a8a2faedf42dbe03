# 13.2: A small `max_leases` stays in one cell

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** With cells and a small `max_leases`, one site trains every update, one failing box holds the only lease, and a round waits for `min_sites` beside an idle box.
- **Cause.** `leadership/cells/quotas.py` rotates by the clock, and ignores what the round lacks.
- **Fix.** None has been tried. It is open.
- **Tests.** `cells/test_known_stalls.py::test_both_sites_train_a_task_with_one_lease`, as a strict xfail.
