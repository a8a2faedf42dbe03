# K6 A positional model's variances are guessed

- **Found by:** the seventh independent check, by a model.
- **Symptom:** A BatchNorm without scale, offset and counter was missed, so its variance could turn negative. An RMSNorm
  or PReLU after another normalization was taken for a variance, bypassed the optimizer and could not turn negative. A
  submission of 55,000 positional tensors took 18 s.
- **Cause:** `protocol/tensors/normalization.py` chose one reading of vectors that have two. It also evaluated each
  tensor's values many times.
- **Fix:** Only complete layers are inferred. A non-negative vector elsewhere that could be a variance makes submission
  fail, with its name and a value for the new key `variance_tensors`, which replaces all inference from values. Each
  tensor is read once: `describe_model` for 55,000 vectors went from 9 to 11 s to 1.5 s.
- **Tests:** `tests/protocol/test_normalization.py`, in which 13 new cases failed before the fix. The case `keras_prelu`
  moved to the ambiguous models, since two LayerNorms around a zero vector have the same tensors. That broke a
  released model, and [7.66](bug-7.66-keras-prelu-is-refused.md) moved it back.
- **Check:** Of 3,000 random stacks of PyTorch layers, new and trained, with and without counters, none was
  misclassified. About half were refused. A first version missed a trained variance whose elements were all equal.
- **Cost and limits:** Some positional models need the key, among them a pretrained Keras BatchNorm whose means are all
  positive. Two readings remain conventions, because the files are identical and a refusal would affect every Keras
  BatchNorm or every LayerNorm: four vectors in exactly a BatchNorm's order are one, and a bias, a non-negative vector
  and a signed one are not. The key overrides both. Stored tasks keep their classification.
- **Too wide at first:** The refusal also stopped tasks in which a variance and a trained tensor get the same result, among
  them the script of 2.1. It now applies only to settings under which they differ, at submission and at each change
  (`tests/api/test_ambiguous_models.py`).

## Second attempt

Generated stacks of up to three PyTorch or Keras layers, new and trained, were grouped by their tensors.

- **Fixed:** A trained PyTorch BatchNorm without scale was refused, as its counter might count something else. It is now
  accepted if another layer has the same positive counter (`pytorch_pretrained_without_scale`, which failed first).
- **No longer silent:** Submission names the tensors that one of the two conventions decides, and the value of
  `variance_tensors` that it assumed (`test_submission_names_the_tensors_that_only_their_order_classifies`).
- **Rejected:** Taking every vector without a counter for trained once the model has a counter. An input normalization
  with buffers for its mean and variance has no counter, and would be missed silently.

## Why the rest has no fix

A new Keras BatchNorm is the vectors 1, 0, 0, 1. So are a LayerNorm, a PReLU and an RMSNorm. Let the boxes of both tasks
send the same deltas. Under `fedavgm`, the fourth vector must take the plain mean in one task and momentum in the other, so
any rule that accepts the file is wrong in one. A refusal is right for both, but stops every Keras BatchNorm, which the
released documents say is recognized. The same holds for 0, 1, 0: a bias and a LayerNorm, or statistics and a PReLU.
