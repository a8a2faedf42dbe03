# 16.43 A keyframe zeroes deviations that share a vector with means (open)

- **Found by:** a tester of the fixes, a model.
- **Symptom:** The network of 16.34, with its buffer flattened. Its weights moved by 0.28 instead of 0.000008, with no error. With `int8` they were right.
- **Cause:** The vector has both signs and no slice with one sign, so its step follows its median.
- **Why it is open:** Each further rule about shapes covers one more layout. A fix for the kind must know which tensors are buffers, or check a keyframe's round against the exact version.
- **Test:** `tests/aggregation/test_tensor_scales.py`, an expected failure.
