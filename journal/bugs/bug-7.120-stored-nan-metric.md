# 7.120 A NaN best_metric from an earlier release freezes the best version (not reproduced)

- **Found by:** a model, by reading the code: no value compares as better than a NaN.
- **Result:** Neither release can store one. Both decode every scalar from a box, and `92ef98a` also from a gateway, as `TaskScalars`. Under each release, that type refused NaN, infinity and 1e31 in MessagePack, and `NaN`, `null` and `1e999` in JSON.
- **No NaN arises later:** A value is at most 1e30 and a weight at most 1e15, so no total overflows. A mean without weight is not ranked.
