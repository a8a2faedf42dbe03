# 7.265 With a Flower mod, a slow box never learned the tensor order

- **Found by:** the tester of clients and connectors, a model, on real processes.
- **Symptom:** With a clipping mod and an ordinary safetensors file, a box that trained for 9 s of a 16 s synchronous round expired in every lease.
- **Cause:** The mod refused the first reply, and the order was saved only after a second whole training.
- **Fix:** The refusal is saved too, so the next lease starts without the mods. Each completed training now advances the box.
- **Test:** `tests/agent/test_flower_order.py::test_order_is_learned_behind_a_mod_with_one_training_in_each_lease`, which failed first.
- **Cost:** Such a box still loses two leases. Starting without the mods would save one, but an app may need its mods to run.
- **Real rerun:** The box had saved the right order after its second expired lease. That lease came about 4.5 minutes after the first, and the run ended before a third, so no upload was observed.
- **Follow-up tester:** On real processes, the slow box uploaded in its third lease.
