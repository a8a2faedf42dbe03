# A quantized job starts with a keyframe

## Problem

A box's first download of a task was the float32 model. That was 76% of the bytes that the simulated `consortium` downloaded. In [the comparison with the peers](time-to-quality.md) the first
round took 92 s and each later one 14 s, while NVFlare compressed its first download like any other.

## Decision

The first round trains a rounded copy of version 0, whose patch from zeros starts the chain. Its deltas are added to the exact model. The first patch takes its step from the round's change alone, so it has as many
bits as it needs to repair the keyframe, and version 1 is as accurate as without one.

The keyframe is a function of the model: each step is a power of two from the tensor's median magnitude. The reducer therefore computes it again block by block, and needs neither the blob nor a residual.
A job can lose its keyframe in a split, a recovery or a disk's failure, and only downloads more.

| Option | Result |
| --- | --- |
| Lossless coding of float32 | On paper: only the exponents shrink, by about a sixth of the file. |
| A box keeps an approximate base for ever, and patches that | On paper: no digest could verify it, and the final model would absorb the base's error. |
| Put the keyframe's error into the residual, and let ordinary patches remove it | On paper: a fine-tuning step is 1/100 of that error or less. At 0.25 bit the patches would carry little else for 30 rounds, and the feedback estimate would not see a real overshoot. |
| Keep every version on one lattice, so that any version compresses | Not built. It would also help boxes that join late, but steps must then be powers of two, which makes a patch's rate coarse. |

Bits a parameter for a ResNet-18, at a planned 0.85 bit. Without a keyframe the two downloads have 32 and 0.65.

| Steps in the median magnitude, at least | Pretrained: keyframe, first patch | New: keyframe, first patch |
| --- | --- | --- |
| 8 | 6.6, 6.4 | 5.9, 0.6 |
| **16** | 7.7, 5.3 | 6.9, 0.6 |
| 32 | 9.3, 4.4 | 7.9, 0.6 |
| 64 | 10.6, 3.6 | 10.2, 0.6 |

The keyframe takes 0.3 s of CPU time to create for 11M parameters, and 0.14 s to apply.

## Gains and costs

Three alternating runs of the comparison, with nothing else changed:

| Seconds until | Before | With a keyframe |
| --- | --- | --- |
| Version 1 | 91 (91-93) | 37 (36-38) |
| Version 2 | 107 (106-108) | 65 (59-65) |
| 75% accuracy | 226 (220-297) | 201 (171-251) |

The last row is within its ranges: the round that first reaches the target varies from 8 to 15, and the later rounds of the second column were 3 s slower on a more contended host. Accuracy after round 1 was
44.0, 48.8 and 49.1% before, and 44.0, 47.1 and 37.6% after; after round 3 it was 62.7, 57.2 and 60.5% against 63.2, 54.7 and 60.8%.

| Simulated `consortium` | None | 6 bits, and 3 more in the first patch | 7 and 2.3 |
| --- | --- | --- | --- |
| All downloads, MB/s | 4,343 | 2,036 | 2,070 |
| First downloads, MB/s | 3,309 | 737 | 835 |
| Later downloads for an update, of float32 | 1/19 | 1/15.4 | 1/16.2 |
| `slow_box_participation` | 0.742 | 0.755 | 0.749 |

- **A wrong guess:** the first patch would need about 3 further bits. The pretrained network needed 5.7. The simulator uses the mean of the two models above, so a fleet that only fine-tunes would miss 1/16 in a run of 20 versions.
  The change from 6 to 7 bits was made after that miss was seen. It moves bytes from the second download to the first, and halves the error that round 1 trains on.
- The chain is limited to half of the model, so the keyframe leaves it after 2 to 30 versions. A box that joins later, or falls that far behind, downloads float32.
- A tensor that round 1 leaves unchanged is sent exactly in the first patch, and so costs 39 bits in all. `frozen_tensors` avoids that.
