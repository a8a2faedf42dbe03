# 16.35: Every Flower app failed to load with Flower 1.42

- **Found by** a tester of the fixes, a model.
- **Symptom.** With the oldest Flower that `lomara[flower]` allows, the connector raised `ModuleNotFoundError`. It loaded in 0.5.0.
- **Cause.** The fix of 16.3 imported `make_ffn` from a module to which a later Flower had moved it. CI installs only the pinned release.
- **Fix.** The connector composes the mods itself.
- **Tests.** `agent/test_flower_tensors.py::test_connector_needs_no_module_that_flower_1_42_lacks`, which failed before. The connector's tests were also run with Flower 1.42.0, where three need a shared update other than 0, by whose norm its clipping divides.
- **Cost.** None.
