# 16.48 Sparse models that were trained from 0 got slice scales

- **Found by:** the quality tester, a model, in the fix of [16.24](bug-16.24-small-columns-lose-signal.md). No release has it.
- **Symptom:** On real processes, a sparse embedding's `int8` updates had 16 bits a parameter, and 8 with equally active rows. With the production codec in one process, 20 rounds of 6 updates on 20,000 tokens that follow Zipf's law:

  | Model and encoding | Measure | Without slice scales | With them | Fixed |
  | --- | --- | --- | --- | --- |
  | Embedding, `int8` | Bits up | 8.0 | 13.8 | 8.0 |
  | Embedding, 2 bits | Test loss of two seeds | 1.417, 1.423 | 1.436, 1.446 | 1.417, 1.423 |
  | Embedding, 2 bits | Bits down | 0.94 | 1.72 | 0.92 |
  | Logistic regression, 2 bits | Bits down, two seeds | 0.99, 0.99 | 12.4, 6.4 | 0.99, 0.99 |

- **Cause:** A rare feature's weights are its few changes, so both are small, as those of a rescaled feature are. Its finer step took the bits of the frequent features.
- **Fix:** A rescaled feature changes in every update, and a vocabulary has many that do not. An axis with 256 such small slices, and one in 32, ends the search. A patch looks at the round's sum, because the residual hides the zeros, but not in a private task, whose sum has no noise yet.
  `int8` also ignores groups of consecutive values, for which it has scales.
- **Test:** `tests/aggregation/test_slice_scales.py::test_rare_features_keep_the_encodings_of_earlier_releases`, and the three after it.
- **Cost:** A rescaled tensor with 256 constant features keeps 16.24, which is a strict xfail. The losses of [the design's model](../slice-scales.md) are unchanged.
- **Not covered:** A limit of 16 slices also exempted the adapters of a ReLU network that SGD trained, but would have left 16.24 in tables with a few constant columns. Those adapters keep their loss within 0.3%, with 12.0 bits for 8.1 in `int8` and 12% larger patches.
  A sorted vocabulary with under 16 values a token is searched in groups, which hide the zeros: its patches were 4% to 31% larger.
