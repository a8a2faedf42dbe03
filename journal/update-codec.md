# The codec of quantized updates

Leased slots trained for 49% of their time, and spent the rest on transfers. A prototype had shown that unbiased rounding with entropy coding
keeps a model's quality at 0.25 bit a parameter, and that top-k and low rank do not. It shared one step between all boxes, sampled every k-th value by a
rule of thumb, and had no size cap.

Times are CPU times on one core of a busy machine, and vary by up to 60% between runs. Variances are the squared error over the squared delta.

## Choosing strides and steps

Each chunk's histogram predicts the variance and the entropy at 85 steps. One price for a bit then gives every chunk its stride and step, without a trial
encoding. On 50M values at 0.25 bit, with equal sizes within 3%:

| Delta | Prototype: variance, encoding | This codec |
| --- | --- | --- |
| Even magnitudes, as from Adam | 11.1, 0.47 s | 7.0, 0.3 s |
| Normal | 8.4, 0.35 s | 8.4, 0.25 s |
| Uneven rows and columns, as from SGD | 3.6, 0.84 s | 3.3, 0.45 s |
| 5% of an embedding's rows | 0.0033, 3.3 s | 0.0038, 1.0 s |

- The first search stopped at the last plan under the budget. Equal chunks change their stride together, so it left up to a third of the budget unused.
  The search now repeats with the strides on each side of the jump, and interpolates the steps. For even magnitudes that costs a little: 6.8 became 7.0.
- A stride is coprime with the row length, so that it never samples whole columns. That forbids a stride of 2 for most tensors, and the prototype is
  5% better at 1 bit on normal values. Whether whole columns harm a model was not measured.
- Not built: subtractive dither would save about 20% by calculation, but adds noise to values that training left unchanged. Contiguous runs would be
  faster to add than strides, but correlate the noise within a row.

**The least variance is not the least loss.** The first version matched the prototype's variance and still lost more accuracy with client Adam: 0.6 point against 0.4.
We added the noise of 100 real deltas to a trained network, and measured the rise of its loss times the bits. Each chunk's variance had the weight `size ** -a`:

| a | Digits, Adam | Digits, SGD | Text |
| --- | --- | --- | --- |
| 0 | 4.7 | 0.153 | 0.023 |
| 0.25 | 2.3 | 0.135 | 0.022 |
| **0.5** | 1.5 | 0.113 | 0.025 |
| 1 | 1.2 | 0.127 | 0.037 |

Adam gives a small output layer the same magnitudes as any other, but its noise matters far more. Sizes above one chunk count as equal.

## A rate for each box, not a shared step

A shared step needs a feedback loop, has no value for the first round, and lets a change of the learning rate multiply every size. A rate that follows the box's
weight has none of these problems, and gives the cap and the noise bound from the ticket alone. It is as good only if the boxes' deltas have equal norms. Variance times bits, when a box's local
steps are proportional to its samples:

| Rule | Digits, Adam | Digits, SGD | Text |
| --- | --- | --- | --- |
| Shared step, no cap, without any header bytes | 12.7 | 0.63 | 0.95 |
| By weight, up to 4 times the mean | 26.0 | 1.18 | 3.86 |
| **By weight, up to 8 times** | 21.2 | 0.96 | 2.05 |
| By weight to the power 1.25, up to 8 times | 16.8 | 0.84 | 1.80 |
| By weight times norm, up to 8 times | 14.9 | 0.78 | 1.73 |

With equal local steps, the last three are within 9% on digits, and the power is 19% worse on text. Weight times norm is the next thing to build: it needs each round's mean of that product in the
state, and a rule for a sudden fall of the norms.

Because sizes differ, a box reports its update's size in its release, and the scheduler plans that box's next lease with it.

## Quality

Accuracy after 120 rounds, in points from float32, for networks of about 100,000 parameters on 1,000 non-IID clients with staleness 0 to 2. This codec's bits include
its headers, and the prototype's do not. These runs use the codec alone, without a cluster or rounded versions, and `a` was chosen on the same three models.
[Other models, through real agents](encoding-quality.md), were measured later.

| Model | Seeds | 50 updates, prototype | 50 updates, 0.26 to 0.27 bit | 8 updates, the default of 2 bits |
| --- | --- | --- | --- | --- |
| Digits, client Adam | 6 | -0.44 | -0.01 | +0.41 |
| Digits, SGD | 3 | -0.06 | -0.08 | +0.40 |
| Text, FedAdam | 3 | -0.31 | -0.57 | +0.34 |

With 8 updates, 0.25 bit had lost 2.6 points on the first model, which is why the default follows the round's size. An equal rate for every box had lost 0.5 point more than a rate by weight.

## Norms

Noise multiplies a norm by 3 at 0.25 bit, and by more for a light box. A limit on the decoded norm would have to be loose by the worst factor, and the median would mix boxes of different rates.
So a stream declares its norm before rounding, and the limits apply to that as they do to a `native` update. The decoded norm must be within a factor that the ticket gives.
An honest encoder that draws a larger one declares a larger norm.

A private task's factor is 1, and the agent scales what the stream decodes to. The noise then takes a part of `clip_norm`, so the default is 4 bits. The trainer chooses the stream's size,
so usage counts the expected size instead.

## Gateways

Bits a parameter that leave a gateway, and the variance of the sum, for deltas with even magnitudes at a task's rate of 0.25 bit. A dense sum takes 32 bits.

| Updates | Forwarded | Their sum, encoded again | Updates of 4 bits, and their sum encoded once | Nonzero elements of a sum with one contributor |
| --- | --- | --- | --- | --- |
| 3 | 0.82, 5.7 | 0.75, 8.3 | 0.65, 2.7 | 95% |
| 8 | 2.2, 3.4 | 2.1, 3.7 | 1.3, 0.93 | 72% |
| 32 | 8.8, 1.2 | 7.4, 1.2 | 2.8, 0.05 | 16% |

Encoding again gains nothing over forwarding, which is lossless and lets a checker recompute every version. The last column was the surprise: even a dense sum of coarse updates shows its members, each
at its own stride and scale. So with `min_sum_size`, boxes send 4 bits without strides and the gateway rounds once. That is also the most accurate, but costs the boxes 16 times the bytes, so other sites do not use it.
The rounding's seed comes from the members' digests, so a repeated transfer has the same noise. Rounding a private task's sum would void its sensitivity, so that sum stays dense.

## Small tensors

The rate allocation estimated a bin's variance from 8 evenly spaced points, all of which a step of 1/64 divides. A tensor of a few values therefore seemed
exact at that step, and had errors of up to 0.01 at 16 bits, where a large one had 0.0005. A step under half of a bin now counts with `step ** 2 / 6`,
and tensors of 1 to 10 values have at most 0.0002.

## Tensors of different scales

Absolute variances starve a layer whose values are small, although a network's function can be the same at any scale of it. The objective therefore also has each chunk's variance over the square of its mean nonzero magnitude.
The table has the noise in a network's outputs over the round's change of them, in thousandths. Each figure is the mean of 12 roundings of 12 real deltas at 0.25 bit, with a standard error of up to 15%. The sizes are within 2%.

| Weight of the absolute variances, beside 1 for the relative ones | `cnn` | `encoder` | `forecaster` | `text` |
| --- | --- | --- | --- | --- |
| Only absolute, as in 0.5.0 | 2.1 | 9.3 | 6.0 | 0.001 |
| 1/16, without the factor for a tensor's size | 5.4 | 7.6 | 5.4 | 0.020 |
| 1/2 | 3.4 | 9.2 | 6.3 | 0.004 |
| **1** | 2.6 | 8.8 | 5.9 | 0.003 |
| 2 | 2.4 | 8.7 | 5.7 | 0.002 |

- **A wrong guess:** that relative variances alone would do. One outlier then got a stride, and its update declared 5 times its norm. With SGD, a large delta also marks a sensitive tensor, which the `cnn` shows.
- The weights' own magnitude would be the other measure of a scale. It is 0 for new biases and adapters, and a gateway that rounds a sum does not read it.
- A fork of a FedAvg task starts without its parent's residual, since only versions with moments keep a state. For random changes that loses 0.4 of one round's change once at 1.7 bits, and 2.2 at 0.25 bit.
  The fork starts from exactly the published version, and keeping the residual would store a float32 model for each retained version, so that stays.

## Decoding speed, with DEFLATE

This section describes `72a84853`.
The target was half of `native`'s time for 50M parameters. `native` takes 26 to 44 ms on the worker's real path, not the 62 ms that the target assumed, so that is about 15 ms.

| Step at 0.25 bit, normal values | ms |
| --- | --- |
| Inflate 2.4M Huffman symbols with zlib | 7.4 |
| Look up 7M digits, 3 to a byte | 10.2, or 3.3 if a row had 16 bytes |
| Scale and add at a stride of 7, within the CPU cache | 5.9, or 3.9 with `saxpy` |
| Read and write the sum's 200 MB, once for up to 16 updates | About 12, as in `native`'s addition |

So the roofline of NumPy and zlib is about 15 ms in a large sum, before any per-chunk overhead, and about 27 ms alone. The target is missed: an update takes 23 to 47 ms in a sum of 16, about as long as `native`.

- Checking first and adding later decoded twice, and took 49 to 81 ms. A node's worker now checks the digest and the declared norm on arrival, and the chunks while it adds them. An invalid stream
  discards that sum, and one pass finds all such streams. Gateways still check first, because they reserve a sum's members.
- ISA-L inflates in 5.4 ms, which did not justify a dependency on every box.
- A compiled kernel with its own Huffman decoder could meet the target. It would be the project's first compiled code. It matters most at 4 bits, where an update takes 300 ms.

## Decoding speed, with Zstandard

The rounding stayed as it was, so that the quality results hold, and only the lossless code changed. All times are ms for 50M parameters.

### The roofline

Each library call alone, in the CPU cache, for normal values. `native` takes 25 alone and 22 in a sum of 16, so the target is 12 and 11.

| Step | 0.25 bit: 7M levels | 1 bit: 50M | 4 bits: 50M |
| --- | --- | --- | --- |
| Huffman decoding | 3 | 10 | 30 |
| Unpack to int8 | 1 | 4 | 0 |
| Cast to float32, `sdot` for the norm | 1 | 9 | 9 |
| `saxpy` | 4 | 5 | 5 |
| Total | 9 | 28 | 44 |

An update that is added alone also waits about 5 for the sum's memory. Without a stride, the three float32 passes alone exceed the target, so only a fused kernel could meet it at 1 bit or more.

### Options

| Huffman decoder, on the same symbols | 0.25 bit | 1 bit | 4 bits |
| --- | --- | --- | --- |
| zlib | 11 | 58 | 200 |
| ISA-L | 5.5 | 25 | 87 |
| libdeflate | 6.7 | 28 | 130 |
| `backports.zstd`, which creates a context for each frame | 5.7 | 12 | 41 |
| **`zstandard`, with one context a thread** | 3.1 | 10 | 36 |

Each row below adds to the one before. They are the best of four sums of 16, with 12.5M parameters and scaled, on a busy machine.

| Change | 0.25 bit | 1 bit | 2 bits | 4 bits | Outcome |
| --- | --- | --- | --- | --- | --- |
| None | 28 | 126 | 192 | 267 | |
| Byte arithmetic instead of table lookups, one shared buffer, and `saxpy` | 21 | 78 | 109 | 198 | Kept, but for its planar digits |
| Bit fields instead of planar digits | 17 | 70 | 109 | 194 | Kept |
| Zstandard | 15 | 37 | 38 | 53 | Kept |
| An escape digit instead of sparse remainders | 11 | 40 | 37 | 52 | Kept for its size; 0.25 bit has no escapes, so that gain is noise |

- **The first row's three changes, each in isolation.** A table lookup of 2, 3 or 5 floats takes 34 to 55, against 10 for unpacking and casting. `saxpy` takes 3.6 at a stride of 7, against 5.5 for NumPy's
  addition alone. The shared buffer took the page faults of the 1 bit runs from 49,444 to 5.
- **Planar digits** put consecutive levels into consecutive bytes, so that vectorized division unpacks any radix. A byte then no longer captures what neighbours share, and uneven rows were 1.4% larger at 2 bits.
  Bit fields keep the neighbours together: one multiplication spreads a byte over a word, and one arithmetic shift extends the signs.
- **Zstandard's codes have at most 11 bits.** With 200 distinct digits, the rare ones made a chunk 5.2% larger than with DEFLATE. Moving them to the sparse part left 4.6%, because each then paid for a gap code. An escape
  digit needs none, and gave 0.1%. Finding the escapes costs 7, so a chunk whose levels are all under 32 avoids them in 8-bit digits.
- **Matches cannot be turned off** through the bindings, only made rare. They cost 12% on 4-bit digits of low entropy, which the choice of width avoids, and save 24% on rows of zeros. A frame can then exceed the
  expansion limit that bounds the decoder's time, so the encoder pads it.
- **Not kept:** a buffer aligned to 64 bytes took the float32 passes from 15.3 to 14.5, and quarter chunks to 14.2.
- **The retry of the encoder had a bug.** A delta of a few rows first came out too small, then too large, and then 18% too small, with five times the variance. It now interpolates between the first two attempts.
- **A gateway that sums still decodes twice.** Keeping the levels would take 50 MB an update. Its first check now takes 5 instead of 23 at 0.25 bit, and 33 instead of 233 at 4 bits.

### Result

`python benchmarks/update_codec.py --bits 0.25 1 4`, alternating with `72a84853`. Medians of three, alone and in a sum of 16, at a load average of 55. `native` took 26 to 37 alone and 22 to 37 in a sum, and 25 and 22 with one benchmark at a time.

| Delta | 0.25 bit, before | After | 1 bit, before | After | 4 bits, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Normal | 40, 24 | 16, 10 | 104, 118 | 36, 36 | 248, 261 | 43, 42 |
| Even | 30, 23 | 18, 11 | 60, 54 | 27, 19 | 250, 264 | 47, 41 |
| Uneven | 32, 22 | 26, 19 | 93, 88 | 61, 56 | 306, 296 | 68, 65 |
| Embedding | 37, 35 | 25, 21 | 50, 46 | 29, 21 | 46, 42 | 27, 24 |

The target is met only in a sum of dense deltas at 0.25 bit: 0.43 of `native` in the quieter runs, and 0.59 alone. Uneven deltas take the sparse form, whose 20 NumPy calls cost about 7 ns a code, and none of which dominates.

At equal levels and these rates, sizes are within 1% of DEFLATE's, except for the embedding: 6% more at 0.25 bit, and 6% less above. Tensors of 2,048 to 12,000 values keep their mean size, with 1% less to 7% more variance.
Deltas with rows of zeros, and even ones at 8 bits, used to end well under their rate, and now take up to 43% more bytes with less variance. Of 200,000 randomly damaged chunks, none took over 3 ms or
raised another error, and the process grew by 3 MB.

## The agent's memory

| Peak private memory, in models | Before | Encoding in blocks, into mapped files |
| --- | --- | --- |
| `native` | 2.19 | 1.01 |
| `int8` | 3.26 | 1.06 |
| `quantized`, 4 bits | | 1.30 with the stream in memory, and 1.04 in its file |

A private task still took 3.2 to 5.2 models. Its clipped copy stayed referenced by the finished lease, whose reference cycle waited for a garbage collection. An answer now drops the update, and the copy is a mapped file.
