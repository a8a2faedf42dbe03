# 16.33 A keyframe on which the trainer raised an exception was never dropped

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A `quantized` task factors a constant covariance matrix. The keyframe's matrix was not positive definite, so every lease failed with `LinAlgError`, and the task stayed at version 0.
- **Cause:** Only `invalid_tensors` dropped the keyframe. An exception or a rejected update did not.
- **Fix:** From cluster version 5, any failed lease or invalid update drops it, once the task is two `round_seconds` old and its round lacks `min_updates`. Dropping it at once would let one broken box cost the fleet its saving.
- **Test:** `tests/core/test_keyframes.py`.
- **Cost:** Such a task still loses two rounds and its boxes' retry delay. A slow first round with an unrelated failure loses its keyframe, so later boxes download the exact model.
