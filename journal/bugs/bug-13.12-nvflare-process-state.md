# 13.12: NVFlare scripts leaked memory, and failed on ordinary metrics

- **Found by** the reports tester, a model.
- **Symptom.** A script with 100 MB of globals grew from 384 to 1,886 MB in 25 leases. One that set the start method of `multiprocessing` failed every second lease. A bfloat16 loss, a ragged list or a tensor as step count failed every lease.
- **Cause.** The reused process, as in 10.4. Each metric was converted to a NumPy array before it was tested.
- **Fix.** A new interpreter for each call. The result passes through NVFlare's own conversion, and only numbers and one-element tensors are read.
- **Tests.** `test_script_may_set_process_wide_state_in_each_call` and `test_scalars_are_the_numbers_and_the_one_element_tensors` in `agent/test_nvflare_runner.py`, which failed before.
- **Cost.** As in 10.4.
