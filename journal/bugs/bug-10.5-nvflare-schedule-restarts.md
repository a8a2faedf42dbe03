# 10.5: A patched Transformers trainer restarted its schedule in each lease

- **Found by** the reports tester, a model.
- **Symptom.** Four rounds of a linear schedule moved a weight by 4 instead of 2.5.
- **Cause.** The connector did not declare `launch_once=False`, under which NVFlare refuses `restore_state=True`.
- **Fix.** It declares it, so the lease fails with NVFlare's own message.
- **Test.** `agent/test_nvflare_runner.py::test_patched_transformers_trainer_may_not_restart_its_schedule`, which failed before.
- **Cost.** Such a script must pass `restore_state=False`.
