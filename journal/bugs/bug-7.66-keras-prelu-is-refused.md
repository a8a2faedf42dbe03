# 7.66 A Keras BatchNorm before a PReLU is refused

- **Found by:** the tester of the agent's fixes, a model. A regression; `92ef98a` does not have it.
- **Symptom:** Dense, BatchNormalization and PReLU, a case of the released tests, was refused as ambiguous. In process,
  a BatchNorm followed by one without a scale was accepted with its variance missed.
- **Cause:** The fix of K6 took a complete layer's variance for a scale if a vector that could be an offset followed it.
- **Fix:** Four vectors in exactly a BatchNorm's order are one, whatever follows, as docs/aggregation.md says.
- **Test:** `tests/protocol/test_normalization.py::test_positional_statistics_are_found[keras_prelu]`, which failed
  before the fix.
- **Cost:** Two LayerNorms around a signed vector need `variance_tensors`. Of 536 generated stacks of one or two layers,
  192 that `92ef98a` classified correctly are still refused, as are 91 that it misclassified. None is newly
  misclassified.
