# Encodings in workloads

## The problem

A fleet of 12,000 simulated boxes must send real `quantized` streams of 200 MB models, and the checker must still recompute every
version. Encoding one such update takes most of a second, and the fleet makes 420 a second.

## Options

| Option | Verdict |
| --- | --- |
| Encode each update | About 100 cores for the fleet, and the checker would repeat the work. |
| Send one stored stream for every lease | A lost or doubled update would not change the mean. |
| Assemble the padding from 13 chunks, in an order that the lease ID selects | Chosen. The checker adds weights for each chunk and position, and then decodes at most 169 chunks for a version. |

The trained tensors go through the production encoder in every lease, and a box's sketch is of what a server decodes. A real box's rate
follows its sample count and the job's recent rounds. The checker knows neither when it reads a manifest, so a workload fixes
`bits_per_parameter`, and the padding has that rate on every box. Virtual boxes send no bytes, so they follow the sample count.

## What each change gains

`consortium --fleet-scale 0.1`, simulated:

| Encoding | `updates_per_hour` | `worst_useful_share` | `slow_box_participation` | Up, down, of float32 |
| --- | --- | --- | --- | --- |
| `native` | 4,948 | 0.940 | 0.62 | 1, 1.08 |
| `int8` | 7,736 | 0.953 | 0.70 | 0.25, 1.04 |
| `quantized`, with patches | 10,343 | 0.955 | 0.88 | 0.0070, 0.053 |

The bound for the last row is 10,421, so training is now the limit. Each box's first download of a task is 76% of all downloaded bytes
in 2,400 s. In `national` it is 98%, because a box seldom meets one of 200 tasks twice in 1,200 s. The scheduler does not prefer a box
that holds a task's model; that is the next saving in bytes.

The entitlement uses the encoding's mean sizes, so it ignores first downloads. Those make a lease longer than it assumes.

## Failures

- The first model of a gateway charged the time to add dense updates, 10 s for 100 of 100 MB, although it forwards 0.8 MB each. A task
  whose leases filled its rounds got 0.82.
- `national` first gave the 17 tasks of its rarest dataset 0.55 to 0.60. Dispatch was the first suspect. The cause was the scheduler's
  linear program, which samples about 90 classes of boxes when there are 200 tasks. It scaled each task's demand to the true total, but
  not the sampled capacity, so those tasks were entitled to 410 of their 720 slots. Raking the sample to each dataset's slots gives 722,
  and the worst share at a twentieth of the fleet rose to 0.950.
