# 16.15 A damaged record gave a held update another weight

- **Found by:** a tester's lead, which the developer, a model, reproduced by flipping bits.
- **Symptom:** A restarted gateway read another sample count for a held update, or another member for a sum.
- **Cause:** Only the update's tensors had a digest.
- **Fix:** Both records begin with a checksum. A damaged one drops its updates, which had no receipt. Records without one are still read.
- **Test:** `tests/gateway/test_held_records.py`.
- **Cost:** None. Release 0.5.0 ignores the field.
