# Log format 4: a frozen replay instead of versioned rules

## The problem

Replicas replay commands, so each changed rule kept its earlier form for the stored logs. `core/` had 86 comparisons of
the format in 26 files, and five modules for old formats alone. Deleting held sums or the second delivery of evaluations
would have deleted nothing.

## Options

| Option | Result |
| --- | --- |
| More comparisons | Not built: every deleted rule stays in the live code. |
| The old leader writes a last snapshot | Not built: released code cannot do so, and a killed cluster has up to 20 s of acknowledged updates after its snapshot. |
| A frozen copy of the replay | Chosen. It has 7,400 lines, without observers, orders and every definition that replay does not reach. |

How replicas agree on the converted state:

- **The first leader commits it.** Not built. A snapshot is not fenced by the epoch, and a batch would be as large as the state.
- **Each replica converts by itself** at the first batch of format 4. Chosen: nothing is written, so a crash has nothing to
  leave incomplete. Steps must be deterministic, which a test checks under other hash seeds.

A conversion of 12,000 boxes with 24,000 leases and 12,000 waiting sums took 1.6, 1.8 and 1.6 s, and a follower takes over
after 0.5 s. A candidate therefore converts a copy before it acquires the epoch.

The frozen replay has no scheduler. The share windows of the snapshot are kept, and extrapolated over the later batches.

## Mixed clusters

Format 3 let an upgraded coordinator take over after 17 s even if an earlier one answered, which then exited. Now it waits
for as long as one answers, and serves nothing, since its live state is empty. The 15 s timeout remains only for
coordinators that do not answer: the survivor of a forced recovery never hears from a majority.

A trailing `version` in `LinkHello` would not have worked. An earlier leader ignores trailing fields, and would have sent
orders of its own format to an upgraded worker. The version precedes the hello, which that leader cannot decode.

## Checks

- Every command of the state machine's released tests ran on both copies: 258,804 gave equal states. The 45 others were in
  four tests that replace a constant of the released copy alone.
- `tests/compatibility/release-9d0441e/record_logs.py` generates logs with the release, and `LOMARA_LOGS_PATH` runs
  `tests/migration/test_conversion.py` on its output. The repository has 18. All of 1,123 logs, 123 of them with faulty
  gateways, gave the release's states.
- Three real nodes of each release were stopped, killed, or restored from a backup while their agents kept training. Every
  acknowledged update was then in exactly one manifest or pending, and each version followed from its manifest. That also held
  after four kills during the conversion, and when one node was upgraded, downgraded and all were then upgraded in turn.

## What went wrong

- Conversion by field name passed every test of stored data, but a real upgrade published a BatchNorm mean of 2.91 instead
  of 3.0. A new field's default is well typed without being right: waiting sums needed their base versions.
- The first step for held sums did not count an outlier's box toward `min_updates`. That box cannot train the version
  again, so on real processes a task with three boxes never published. It now counts, unless a site has `min_boxes`.
- In a mixed cluster, two sums of an earlier gateway were rejected as `invalid` just after a node was upgraded. Their updates
  had no receipts, and the boxes trained again.
- `tarfile`'s stream mode took 70 s to skip the 64 MB of zeros in the stored etcd log. Random access takes under 1 s.
