# Small slices get a finer step

## Problem

One step covered a chunk of an update, or a tensor of a patch. A column whose input is in large raw units has small weights and small changes, and got only noise or no change
([16.24](bugs/bug-16.24-small-columns-lose-signal.md)). Each earlier fix had added a rule for one encoding.

## Decision

`slice_scales.py` gives each slice along each axis an exponent: the octaves by which both its weights and its change are below the tensor's largest, from 3 on. Every encoder rounds
the values times their powers of two, and so sees a tensor of one scale. An axis of [rare features](bugs/bug-16.48-sparse-models-get-slice-scales.md) is exempt.

| Encoding | Carries the exponents as | Needs |
| --- | --- | --- |
| `quantized` update or sum | A byte for each level, which Zstandard reduces to about one row | Cluster version 5 |
| `int8` update | Nothing: the tensor is bfloat16 from 5 octaves | Cluster version 5 |
| Patch | Nothing: the step is the finest one, and the other slices skip levels | Nothing |

The cluster version covers every reader of an upload, but not the agents, which read patches. With a new patch format, an agent of 0.5.0 would download whole models. Skipping levels costs 0.5 bit, and
limits the exponents to about 12. A tensor that needs over 2 more stays exact, within 65,536 values for all. Without that allowance, the model below still trained at a ratio of 100,000, and not at 1,000,000.

## Result

An MLP with 17,408 parameters, every second input multiplied by the ratio, and 40 rounds with the production codec and aggregation. Test losses of three seeds; `native` has 0.032, 0.034 and 0.034 at every ratio.

| Ratio | Encoding | Before | After | Bits up and down, before | After |
| --- | --- | --- | --- | --- | --- |
| 1 | 2 bits, 8 updates | 0.033, 0.034, 0.035 | 0.033, 0.034, 0.035 | 2.20, 2.77 | 2.20, 2.76 |
| 1,000 | 2 bits, 8 updates | 2.7, 2.6, 0.52 | 0.033, 0.034, 0.035 | 2.10, 2.68 | 2.21, 3.19 |
| 1,000 | Only updates scaled | | 5.6, 4.9, 0.61 | | |
| 1,000 | Only patches scaled | | 0.040, 0.038, 0.040 | | |
| 1,000 | 0.25 bit, 48 updates | 0.27, 0.39, 0.23 | 0.031, 0.034, 0.033 | 0.38, 2.79 | 0.39, 3.33 |
| 1,000 | `int8` | 0.032, 0.034, 0.034 | As `native` | 8.2 | 15.7 |
| 1,000,000 | 2 bits, 8 updates | 18, 763, 98 | 0.033, 0.034, 0.035 | 2.12, 2.68 | 2.21, 32 |
| 1,000,000 | `int8` | 0.10, 0.090, 0.086 | As `native` | 8.2 | 15.7 |

**A wrong guess:** that the updates' noise did the harm, as the bug's test assumed. Most came from the patches, where a small column waits for a level and then overshoots.

On real processes, with a pooling gateway, the small columns of a `quantized` task's last version had an error of 6.3 times their change, and now 0.16. With `int8` it fell from 0.58 to 0.0007.
Agents of 0.5.0 applied the new patches.

## Cost

A tensor without small slices has the same bytes as before, so checking and adding it is unchanged. `benchmarks/update_codec.py --parameters 25000000`, three runs on a busy machine:

| Delta and bits | MB, before | After | Encode, s | After | Check and add in a sum, ms | After |
| --- | --- | --- | --- | --- | --- | --- |
| Normal, 0.25 | 0.80 | 0.79-0.80 | 0.32-0.53 | 0.31-0.48 | 9-12 | 7-13 |
| Uneven, 0.25 | 0.77 | 0.77 | 0.20-0.40 | 0.28-0.33 | 12-24 | 16-20 |
| Normal, 4 | 12.5 | 12.5 | 0.38-0.53 | 0.35-0.66 | 32-37 | 30-36 |
| Rescaled, 0.25 | 0.73 | 0.78 | 0.27-0.33 | 1.3-1.7 | 19-20 | 10 |
| Rescaled, 4 | 12.5 | 12.5 | 0.40-0.63 | 1.5-2.3 | 37-53 | 44-51 |

Five steps of SGD or AdamW on a pretrained ResNet-18 gave small slices in 3 of 62 tensors, all of dead channels. Its update at 0.25 bit and its patch kept their sizes within 0.1%, and its `int8` update grew by 0.7%.
The search takes 20 to 60 ms for that model, on the box and again in each aggregation. The quality table of [encoding-quality.md](encoding-quality.md) was not run again.

## Options

| Option | Result |
| --- | --- |
| Exponents from the changes alone | On paper: SGD's rarely active units would take the bits of the others, and the variance of uneven deltas would rise from 3.3 toward 8.4. A gateway has no weights, so it does that, but only for tensors that a member scaled. |
| Exponents from the weights alone, which every side has | On paper: new adapters are 0, and decoding would have to read the model. |
| One vector of exponents for each axis | On paper: the decoder would need shapes, and a chunk may span tensors. |
| Zstandard's level 5 for the exponents | It sometimes missed the rows' period: 28,616 bytes for a chunk, against 181 at level 13. |
| Reading a candidate slice entirely after one sample of 16 | It read 3.3M values of the ResNet's last two convolutions. Samples that grow 16-fold read 0.25M. |
| Scaling every small slice in a patch | Dead channels made a tensor exact, and the ResNet's patch grew from 0.81 to 0.94 bit. A slice whose change is small even for its own weights now waits in the residual. It can still cause an exact tensor once that has grown. |
| An exponent of any octave for each value of a vector | They took over half of 4 bits. Slices of under 4 values use multiples of 3 from 6, and only if more are small than by chance. |

## Keyframes

A keyframe has no change to consult, and the harm is to single values that a network divides by ([16.43](bugs/bug-16.43-keyframe-zeroes-concatenated-vector.md)). Such values have a known sign.

| Option | Result |
| --- | --- |
| A relative bound on every value | On paper: it alone removes the kind. It needs a format that agents of 0.5.0 cannot read, and about 0.7 bit more for a new network, in every task. |
| Rounding away from zero | On paper: it passes a test for zeros, but a deviation stays wrong by any factor. |
| Any strided run of one sign | Trained filters have such runs. A ResNet-18's keyframe grew from 7.7 to 29 bits. |
| The same, but a matrix needs an eighth of its values in runs | Runs had at most 6% of any tensor in four pretrained models, so their sizes are unchanged. A vector with 88% positive values became exact. |
| **The same, with a length that follows each sign's frequency** | Chosen. |
