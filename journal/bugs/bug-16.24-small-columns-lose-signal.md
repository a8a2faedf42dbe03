# 16.24 Small columns of a tensor lose their signal (open)

- **Found by:** the clients tester, a model, as a lead. The developer, a model, reproduced it with the production codec and aggregation in one process.
- **Symptom:** Every second input of an MLP was 1,000 times larger, and its weights and deltas that much smaller. After 40 rounds of 8 updates, three seeds had these test losses:

  | Encoding | Loss |
  | --- | --- |
  | `native`, and either other encoding with equal scales | 0.010 to 0.014 |
  | `int8` | 0.012 to 0.015, which is 12% to 18% over `native` |
  | `quantized` in 0.5.0 | 1.1 to 1.9 |
  | `quantized` with the fix of 10.9 | 1.1 to 2.1 |

- **Cause:** A scale covers consecutive values: 1,024 in `int8`, a chunk in `quantized`, and a whole tensor in a patch. A row has all columns.
- **No fix was built.** On paper, a step that is fine enough for the small columns costs the others 10 more bits each. A rule from the deltas alone would also take that cost for every rarely active unit. A scale for each row and column would fix it, and needs new formats for updates and patches.
- **Test:** `test_update_keeps_a_column_of_a_small_scale` in `tests/aggregation/test_tensor_scales.py`, a strict xfail.
