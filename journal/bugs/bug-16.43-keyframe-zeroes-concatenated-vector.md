# 16.43 A keyframe zeroed deviations that share a vector with means (partly open)

- **Found by:** a tester of the fixes, a model.
- **Symptom:** The network of 16.34, with its buffer flattened. Its weights moved by 0.28 instead of 0.000008, with no error. With `int8` they were right.
- **Cause:** The vector has both signs and no slice with one sign, so its step follows its median.
- **Fix:** Every value in a run of one sign that is too long for chance keeps its relative precision, at any offset and at any stride up to 16 or of a short row. That covers concatenated, interleaved and flattened buffers. In a matrix the runs must have an eighth of the values. See [the options](../slice-scales.md#keyframes).
- **Test:** `tests/aggregation/test_tensor_scales.py`.
- **Cost:** The format is unchanged, and so are the keyframes' sizes for four pretrained models. Choosing the steps takes 0.2 to 0.45 s more for each of them, twice in a task's life.
- **Open:** A single deviation among weights is the same file as a small weight. Only a relative bound on every value keeps it, which every task would pay for. That case is a strict xfail.
