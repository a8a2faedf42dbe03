# The default rate keeps a model's quality

## Problem

A `quantized` task should end within 0.5 point of `native`, and need at most 10% more rounds. [The codec](update-codec.md) and [rounded versions](version-patches.md)
had been measured apart, without a cluster, on the models that they were tuned on. One of those lost 0.57 point with 50 updates a round.

## Decision

The default rates stay. No single run lost 0.5 point, and no cell's mean lost 0.3. [The manual](../docs/performance.md#quality-of-quantized-tasks) has the main table.

## Method

```sh
python benchmarks/encoding_quality DIRECTORY --update-counts 8 --round-count 150
python benchmarks/encoding_quality DIRECTORY --update-counts 50 --round-count 80
```

| Model | Trained parameters | Local work | Clients differ by | Test samples | Data |
| --- | --- | --- | --- | --- | --- |
| `cnn`: three convolutions with BatchNorm | 89,658 | 5 SGD steps | Class, Dirichlet 0.3 | 5,000 | Fashion-MNIST, by Zalando |
| `encoder`: all-MiniLM-L6-v2, with rank-8 LoRA on its last layer only | 56,066 | 3 Adam steps | Class, Dirichlet 1 | 1,669 | The sign of each word's rating in the VADER lexicon, by C. J. Hutto and its raters |
| `forecaster`: an MLP from 30 months to the next 18 | 78,354 | 5 Adam steps | Series | 1,428 | The monthly series of the M3 competition, by Makridakis and Hibon |
| `text`: hashed word embeddings, with `fedadam` | 131,208 | 3 SGD steps | Class, Dirichlet 0.3 | 1,278 | Eight files of Debian's `fortunes`, as topics |

- The codec was tuned on none of this data. The learning rates were tried once or twice, without the codec and with another seed. They fall linearly over the last 40% of the rounds, which also shrinks the codec's noise.
- There are 100 or 200 clients of unequal sizes. Each box trains another one in each round, chosen by the seed, so both encodings see the same batches.
- 41 evenly spaced versions are pulled and scored. The final quality is the mean of the last four, of which only the very last is exact.
- The encoder's lower five layers are frozen, so their outputs are computed once. The last layer's own weights are `frozen_tensors`.
- The runs are of `4291742`. During seed 2 of the rounds of 50, the trainers got `33a19e4`, which corrects the estimated variance of very fine steps.

## Results

The rounds are where the mean curve of the seeds first reaches that fraction of the gain of `native`: its own count, and then that of `quantized`.

| Model | Updates | Points from `native`, by seed | Gain of `native` in the last fifth | Rounds to 90% | To 97% | Downloaded bits a parameter |
| --- | --- | --- | --- | --- | --- | --- |
| `cnn` | 8 | -0.16, -0.04, +0.29 | +1.45 | 33.0, 32.2 (-2%) | 105.2, 102.0 (-3%) | 1.93 |
| `cnn` | 50 | -0.23, -0.27, -0.31 | +0.58 | 17.9, 17.7 (-1%) | 43.0, 43.4 (+1%) | 2.16 |
| `encoder` | 8 | -0.22, +0.42, -0.43 | +0.78 | 10.8, 12.0 (+10%) | 47.8, 46.9 (-2%) | 5.00 |
| `encoder` | 50 | -0.31, -0.42, -0.01 | +0.13 | 8.0, 8.7 (+8%) | 21.2, 20.2 (-5%) | 4.13 |
| `forecaster` | 8 | -0.03, +0.01, +0.01 | +0.13 | 28.9, 49.4 (+71%) | 92.7, 98.3 (+6%) | 1.90 |
| `forecaster` | 50 | +0.01, -0.03, -0.04 | +0.07 | 7.0, 6.9 (-2%) | 51.3, 51.1 (-0%) | 2.14 |
| `text` | 8 | +0.06, +0.02, +0.02 | +0.14 | 57.9, 58.1 (+0%) | 80.9, 81.2 (+0%) | 1.94 |
| `text` | 50 | +0.02, -0.14, -0.08 | +0.89 | 36.1, 36.7 (+2%) | 49.6, 49.7 (+0%) | 2.07 |

Downloads include each box's first, which for the encoder has 7 MB of frozen weights. The text model's updates are sparse, and stay below their rate.

- **With 50 updates, the CNN's loss is systematic:** 0.2 to 0.3 point for every seed. The encoder's may be too. Whether updates or versions cause it was not measured; `--variants native quantized-16` would show that.
- **Two round counts miss the target, and both are within the curves' noise.** With 8 updates the forecaster has 80% of its gain after 3 rounds, and then varies by 0.1 to 0.3 point around the 90% mark for 70 rounds.
  Its mean difference in each quarter of the run is within 0.03 point. The encoder's miss is 1.2 rounds, between versions that are scored 4 rounds apart, and it was -28% with two seeds.

## After the fix for tensors of different scales

The rounds of 8 updates were run again with 0.5.0 and with [the new objective](update-codec.md#tensors-of-different-scales), both against `native` of 0.5.0. The rounds of 50 were not.

| Model | Points from `native` in 0.5.0, by seed | After | Uploaded bits a parameter | Downloaded |
| --- | --- | --- | --- | --- |
| `cnn` | -0.38, -0.09, +0.02 | +0.01, +0.13, -0.07 | 1.99, then 1.98 | 1.91, then 1.91 |
| `encoder` | -0.16, +0.57, -0.06 | -0.60, +0.33, -0.19 | 1.91, then 1.91 | Not comparable |
| `forecaster` | -0.05, +0.06, 0.00 | -0.07, -0.01, +0.01 | 1.85, then 1.85 | 1.86, then 1.86 |
| `text` | +0.02, 0.00, +0.02 | +0.02, +0.04, +0.06 | 0.49, then 0.49 | 1.90, then 1.91 |

- The encoder is lower for all three seeds, by 0.26 point on average, and one run misses the target. The two runs of the earlier encoder differ by 0.19 on average, so three seeds do not settle whether the fix costs it anything.
- The encoder's downloads were 3.33 and 5.57 bits. The difference has the size of one download of its frozen weights for each box, which the first series shared with `native`.

## Not measured

- **Convergence.** The round counts were set by the available CPU time. By a limit of 0.2 point in the last fifth, the cells that converged are the forecaster's, the text model's with 8 updates and the encoder's with 50. A falling learning rate flattens a curve, so longer runs could still gain.
- **Patches of a low rate.** Every box trained every version, so a patch had 1.7 bits. In a large fleet boxes skip versions, and a patch has down to 0.25 bit. `--box-count` measures that.
- Staleness, a constant learning rate, full fine-tuning, and models of millions of parameters.

## A cost that the runs showed

An agent scans all of `/proc` several times for each lease, to find its trainer's descendants. With about 580 processes on the host, an agent took 105 ms of CPU time for a lease, and 18 ms in a PID namespace of its own.
That matters only for leases as short as these. The measured runs started each agent under `unshare --pid`, which the script does not do.
