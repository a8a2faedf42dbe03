# 13.13: Flower got bfloat16 as raw bytes, and a naming error blamed frozen tensors

- **Found by** the reports tester, a model.
- **Symptom.** An app failed on `numpy.void`. The error for a renamed adapter listed frozen tensors, which a result may omit, and had no room for the adapter.
- **Cause.** Flower stores arrays as `.npy`, which has no bfloat16. The list of missing names included the optional ones.
- **Fix.** Such tensors arrive as float32, and a reply may have either dtype. The error lists the required tensors.
- **Tests.** `agent/test_flower_tensors.py::test_app_gets_the_values_of_bfloat16_tensors` and `agent/test_renamed_tensors.py`, which failed before.
- **Cost.** The message of a bfloat16 model has twice the bytes, in the trainer's memory only.
