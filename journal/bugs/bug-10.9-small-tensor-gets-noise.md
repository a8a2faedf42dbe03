# 10.9 A `quantized` tensor of a small scale got mostly noise

- **Found by:** the encodings tester, a model.
- **Symptom:** A layer whose scale was 1/1,000 of another's was published with 5 times more noise than signal.
- **Cause:** The rate allocation minimized absolute variances, and small tensors shared one chunk and its step whatever their scales.
- **Also:** A gateway's rounded sum has the same encoder. A merged head with a small weight there got so much noise that an honest sum could exceed the head's own bound. Patches were right, since each tensor has its own rate.
- **Fix:** Half of the objective is each chunk's variance relative to its own mean magnitude. A shared chunk is split where its tensors' magnitudes differ twofold. In a sum, a chunk whose draw exceeds the noise factor is scaled down to it. See [the options](../update-codec.md#tensors-of-different-scales).
- **Test:** `tests/aggregation/test_tensor_scales.py`. The script's relative errors are now 0.23 and 0.16.
- **Cost:** The format and the rates are unchanged. A tensor that no longer shares a chunk takes 26 bytes. A CNN with SGD has 1.2 times the noise in its outputs. Agents and gateways of 0.5.0 keep the bug.
