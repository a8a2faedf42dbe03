# 16.61 An NVFlare Lightning script with two devices failed every lease

- **Found by:** the clients tester, a model.
- **Symptom:** Rank 1 raised "api None is not a valid InProcessClientAPI", and Lightning killed rank 0.
- **Cause:** Lightning starts further ranks as `python SCRIPT`, where nothing had installed a Client API.
- **Fix:** A `sitecustomize` on the script's `PYTHONPATH` installs one in a process that runs the same script, and imports the installation's own `sitecustomize`. As in NVFlare 2.9.0, such a rank gets no `params` and sends nothing. Unlike there, its `is_running()` is true for one round, so the usual loop needs no broadcast.
- **Rejected:** A `__spec__` for the script, which would make Lightning run a module of ours. It would also change what `multiprocessing` imports in each spawned worker.
- **Test:** `tests/agent/test_nvflare_runner.py::test_script_may_run_itself_again_for_another_rank`. Real Lightning 2.6.6 was run only outside the suite, with two CPU devices.
- **Cost:** Each rank repeats the imports. After an evaluation, a loop that goes on to `fit` makes the other ranks log a closed connection.
