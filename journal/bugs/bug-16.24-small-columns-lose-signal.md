# 16.24 Small columns of a tensor lost their signal (partly open)

- **Found by:** the clients tester, a model, as a lead. The developer, a model, reproduced it with the production codec and aggregation in one process.
- **Symptom:** Every second input of an MLP was 1,000 times larger, and its weights and deltas that much smaller. After 40 rounds of 8 updates, three seeds had these test losses:

  | Encoding | Loss |
  | --- | --- |
  | `native`, and either other encoding with equal scales | 0.010 to 0.014 |
  | `int8` | 0.012 to 0.015, which is 12% to 18% over `native` |
  | `quantized` in 0.5.0 | 1.1 to 1.9 |
  | `quantized` with the fix of 10.9 | 1.1 to 2.1 |

- **Cause:** A scale covers consecutive values: 1,024 in `int8`, a chunk in `quantized`, and a whole tensor in a patch. A row has all columns.
- **Fix:** A slice whose weights and change are both small gets a finer step, in updates, sums and patches. See [the design](../slice-scales.md).
- **Test:** `tests/aggregation/test_slice_scales.py`, and `tests/gateway/test_small_slices.py` on real processes.
- **Cost:** Only tensors with such slices pay. A patch has 0.5 bit more, and an `int8` tensor twice the bytes. Agents of 0.5.0 keep the bug in their updates.
- **Open:** A patch's levels have 16 bits. Beyond a ratio of about 100,000 a tensor stays exact, but only up to 65,536 values for all such tensors. An axis with 256 inactive small slices [counts as sparse](bug-16.48-sparse-models-get-slice-scales.md). Both cases are strict xfails.
