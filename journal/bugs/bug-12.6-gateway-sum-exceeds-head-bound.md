# 12.6: A gateway moved a merged head by 3 × 10⁷ times its limit

- **Found by** the blobs tester, a model.
- **Symptom.** A sum with 10⁹ samples of one member and 1 of another had its whole norm in the second head.
- **Cause.** The node bounded the whole sum by each update's largest weight, but each part is divided by its own weights. The trunk and integers had the same hole.
- **Fix.** Each part is bounded by its own weights and the tickets' limits. A joint bound keeps one box's limit from being used once in each part. It is exact for one update.
- **Tests.** `aggregation/test_sum_validation.py`, whose six refusals failed before.
- **Cost.** One more pass over a sum whose members' weights differ.
