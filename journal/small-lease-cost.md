# The regression of small leases, and what else a lease costs

## Problem

After [inline leases](inline-leases.md), an update of the 79 kB workload cost the servers 4.96 ms against the release's 4.03. The target is 2.

## The cause

A scaled workload also scales its links, so an upload of 100 kB lasts as long as one of 50 MB and gets [checkpoints](resumed-uploads.md). Each had its own
file, and each write a thread hand-off, an `open` and a wake-up of the event loop. For each update a worker made 2.5 such writes, 0.5 files and 20 `futex` calls.
Without checkpoints the workers cost 30% less, which is the whole regression.

| Option | Outcome |
| --- | --- |
| No checkpoint for a small upload | Only as the control. A slow link would lose its resumption, and a scaled run under faults would no longer model a real one. |
| The same files, all written by one call in a thread | Not built. Each `open`, write and `close` still takes the GIL from a busy event loop. |
| The bytes inside the index | Not built. It rewrites and fsyncs every byte every 2 s. |
| One log for all uploads of up to 512 KiB | Chosen. A pass is one append. The log is rewritten from memory at 4 times its live bytes, or after 60 s. |

## Each change's gain

`consortium` with `--fleet-scale 0.5 --size-scale 0.002 --time-scale 4 --workers 1`, from 120 to 240 workload seconds: 445 updates a real second.
Every row is `79af3ee3` with the later changes switched off. Four rows ran at the same time, on 8 cores each of a 32-core AMD EPYC, and the first four alternated
with the others. Server CPU ms for each update, as medians (range) of three runs. The host's other tenants moved all rows of one run by up to 25%.

| | Workers | All servers |
| --- | --- | --- |
| Before | 4.07 (4.03-4.18) | 6.03 (5.72-6.15) |
| Control: no checkpoints | 2.85 (2.82-3.15) | 4.63 (4.53-5.27) |
| The log | 3.13 (2.95-3.25) | 4.78 (4.76-5.38) |
| And a small upload validated in one pass | 3.10 (2.83-3.14) | 4.79 (4.68-5.22) |
| And all input in batches, further apart | 2.71 (2.35-2.83) | 4.62 (3.90-4.86) |
| And no heartbeat after other messages | 2.68 (2.32-2.83) | 4.59 (3.94-4.84) |
| Control: a quarter of the heartbeats | 2.32 (2.03-2.44) | 4.17 (3.64-4.44) |

- **One pass** saved 1 to 4% of the workers' time within each run, and **omitted heartbeats** 0 to 1%.
- **Batches.** The first 256 connections had stayed on the event loop, where each message woke it. The interval is now 50 µs for each connection beyond 256,
  instead of 10 µs for each. Its limit of 50 ms is unchanged. Against the other servers' time in the same run, the workers' fell by 7 to 17%. At 20 MB from 256 boxes, the CPU-s
  for each GB were 2.77 (2.69-3.11) before and 2.88 (2.30-2.94) after.

## Against the release

Three alternating runs on an idle host, with the method of [the earlier series](inline-leases.md#results). Server CPU ms for each update:

| | `9d0441e` | `93bfcf95` | Target |
| --- | --- | --- | --- |
| The workload, from 96 to 184 workload seconds | 3.80 (3.74-4.32) | 3.68 (3.45-3.75) | 2 |
| Its workers | 2.47 (2.43-2.82) | 2.23 (2.02-2.36) | |
| 50 kB from 256 boxes | 2.50 (2.48-2.58) | 1.53 (1.49-1.58) | Half |

The regression is gone, and **both targets were missed.** None of these changes applies to the 50 kB command, which stays at 0.6.

The longer batches could have cost device time. One whole run of 1,200 s with `--fleet-scale 0.3`, on five busy cores, had a `worst_share` of 0.955 and a `worst_useful_share` of 0.945,
against [0.952 to 0.954 and 0.935 to 0.943 earlier](update-cost.md#result) with the larger fleet. With its drain and the smaller fleet, an update cost 6.0 ms.

## Faults

`lomara bench faults` kept every promise but the share, which it did not evaluate, in one run of each: the default workload (18 faults), `--gateways --cells 2` (9), and
`consortium --fleet-scale 0.08 --size-scale 0.002 --time-scale 4` (24), whose slow uploads use the log.

## Heartbeats

By the last control, heartbeats are 0.5 ms of an update, or 90 µs each: a connection is out of the CPU cache when its next one arrives. We had expected to remove most of them.
But both ends must notice a silent peer as soon as before, so each direction needs a message in every interval, and a box of this workload completes an update only every 5.3 intervals.

| Option | Outcome |
| --- | --- |
| Omit one when both directions had a message within the interval | Kept. It needs no change in a worker, and neither end's longest detection time changes. It gains little here, and removes the heartbeats of a box with short leases. |
| No echo while all slots train | Not built. The boxes of a failed worker would reconnect only when a lease ends, and until then their leases count for no task. |
| TCP keepalive | Not built. It proves neither a paused process nor the far side of a proxy. |

## Other profiles

Single runs with 2,400 boxes on five busy cores, sampled on `SIGPROF`. `py-spy` was useless there: it counts a thread that waits for a core as running.

- **`quantized`.** A worker costs 1.8 ms. The simulated fleet costs twice that, and half of it is the real encoder's fixed cost. Its rate allocation repeated a search for equal strides, and recomputed
  the costs of fixed ones. It now takes 0.51 (0.43-0.54) ms instead of 0.97 (0.95-1.06), with equal plans in 1,500 random cases. Before that change, 6,000 boxes saturated their default
  four fleet processes, and the workers' cost varied from 1.7 to 4.1 ms. That variation was not explained.
- **A box's first lease of a `quantized` job** on a connection needs a request, because the worker does not know its cache. Downloads by request are a tenth of a worker. Listing the cache in `hello`
  would put them inline, but only for models of under 256 KiB, which few real tasks have. Not built.
- **Gateways.** A gateway costs 7.2 ms, of which its threads take 3.2: it writes, fsyncs and deletes two files for each held update. That was left, since a site of 300 boxes then needs 4% of a core.
  Each grant order also scanned every held update, which took 0.17 ms an update and grew with the site. It now looks up the order's boxes.
- **50 kB from 256 boxes** is flat. The receipt's own write, the ticket's decoding and the spool's buffer are 2% each.

## What remains

The coordinators and etcd take 1.4 ms of a workload update, so the target leaves the workers about a quarter of what they use. Their profile is flat.
