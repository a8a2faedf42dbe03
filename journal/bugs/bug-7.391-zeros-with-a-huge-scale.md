# 7.391 Zeros with a huge scale put NaN into a sum

- **Found by:** a review of the decoder, by a model.
- **Symptom:** An `int8` or `quantized` update passed every check, and made its sum NaN. No later step rejects such a sum on a node. `9d0441e` has the same arithmetic for `int8`. The agent never writes such an update.
- **Cause:** The checks decode with the factor 1, where zeros with a scale of 3e38 have the norm 0. The sum multiplies the scale by the weight first. That overflows, and infinity times 0 is NaN.
- **Fix:** The product is capped at 1e38. Any nonzero value with such a scale already exceeds the limit on the norm, so no other sum changes. Rejecting the scale would have added a rule to the released protocol.
- **Test:** `test_zeros_with_a_huge_scale_add_nothing` and `test_zero_levels_with_a_huge_scale_add_nothing` in `tests/aggregation`, which failed first.
