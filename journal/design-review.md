# Design review of the whole source

## First review

The packages were written in parallel against shared message types. This review looked for what that
leaves behind: imports that cross the architecture, logic written twice, and code without a caller.
It changed no message and no decision. Snapshots lost one unread field.

Method: read every module outside `scheduling`, `verification`, `simulation/virtual` and
`simulation/workload.py`. In the first three, read most signatures, constants and comments. Then run
a textual duplicate finder, vulture, ruff's `ARG` rules, and a script that lists fields that are
never read and defaults that are never overridden.

### Imports

The import test passed before the review, but only because its list of layers had been fitted to
the code: `deployment.config` was a layer of its own, far below the rest of its package.

| Finding | Change |
| --- | --- |
| `deployment` and `consensus`, and `deployment` and `storage`, imported each other | The configuration is the module `lomara.config`. The test no longer admits a split package. |
| `protocol` read and wrote files | `runtime.files` and `runtime.toml`. The pure part is `protocol.validation`. |
| `leadership` imported `storage` for rendezvous ranking | `protocol.placement`: a rule on which processes agree without a message. `storage` now lies above `leadership`. |
| The agent imported the trainer process's module for `map_file`, and the trainer process imported `transport` for one type | Both moved down. |

The test that forbids I/O modules now covers `protocol`, `aggregation` and `leadership` too.

### Written twice

The textual finder listed 56 pairs, nearly all import lists, route tables and constructors of equal
shape. It found none of the following, which differ in text or are one line long:

| Logic | Copies | Now in |
| --- | --- | --- |
| Set-up and tear-down of an aiohttp server | 3 | `runtime.http` |
| A JSON response | 4 | `runtime.http` |
| A new key with its certificate | 3 | `ClusterDirectory.issue_credentials` |
| The last line of a child's log | 3 | `runtime.files` |
| Mapping a file; an atomic write | 2 each | `runtime.files` |
| The choice of hash function | 5 | `protocol.tensors.digests` |
| The usable core count | 4 | `runtime.process` |
| Writing a report; preparing a local run | 3; 2 | `cli.reporting` |
| The rounding bound of the padding check | 2 | `simulation.models.padding` |
| The control path, standard scalars, digest pattern, bytes per megabit, slot and scalar limits | 2 or 3 each | `protocol` |

The constants mattered most. Several had one copy at either end of a connection, so changing one
copy would have broken the protocol without any type error.

### Alike, and kept apart

- **HTTP clients.** The SDK blocks and retries under an idempotency key. The agent makes one pass in
  random order. The gateway follows the elected leader. The etcd client hedges. A common client
  would take each difference as an option.
- **Backoff loops.** Each is two lines, with its own rule for jitter and for starting over.
- **Error responses.** A coordinator answers `overloaded` with 429, and a worker answers every
  retryable error with 503. Unifying them would change the protocol.
- **`BlobStore.write` and `write_file_atomically`.** The first uses direct I/O, a trailer and
  optional fsync.
- **`verification` and `scheduling`.** Both compute entitlements and define the window and a slow
  box. The oracle must share no code with what it checks, and a test enforces that.
- **API bodies and state records** such as `ManifestUpdate` and `ManifestEntry`. The API can stay
  stable while the stored format changes.

### Dead code

`CompletedUpload.abandon`, `RoundSummary.update_norm` (computed each round, and ignored by the split
decision), a counter in the placer and two parameters. Vulture missed `update_norm`, because a keyword
argument of that name counts as a use. The parameters that ruff still calls unused belong to
handlers and callbacks with a fixed signature.

### Left as it is

- The tests have six `wait_until` helpers, with different timeouts and for blocking, awaitable and
  plain conditions.
- Methods keep a bare verb where the receiver is the noun (`log.append`, `scheduler.plan`).

## Second review

After suspension, credits, gateways, bundles and privacy had been added in parallel. It changed no
message, stored format or decision. Two error messages now name a key or a lease, and one a count.

Method: vulture, the duplicate finder, and scripts that list functions and constants with the same
name, fields that are never read, and the first word of every function's name. Then reading: most of
`gateway`, and the connection, policy and supervision code of `agent`, `aggregator`, `consensus`,
`deployment` and `runtime`. The other packages were seen only through those tools and searches.

### One meaning for each word

| Was | Is | Kept for compatibility |
| --- | --- | --- |
| A round's *merge* | Its *aggregation*. Merging is the grouping of tasks. | The tags `MergeRound` and `RoundMerged`; `open_round.merging` in the API |
| A job's *merger* | Its *reducer*, because *aggregator* is a kind of node | |
| *Hints* | *Pre-aggregation* | The field `is_hint` between workers |
| A transfer's *turn* | Its *quantum*, as in deficit round robin | |
| `Census` | `SupplyTable` | |
| `LeaderGateway` | `LeaderForwarder` | |
| Two constants `MAX_HOLD_SECONDS`, of 15 and 600 | The first is `NODE_HOLD_SECONDS`. | |

Older journal entries keep the old words. "JSON merge patch" is the name of RFC 7396.

### One clock

`ClusterClock` in `protocol/clock.py` holds the conversions between cluster and real seconds, the
lower bound on an accelerated heartbeat interval, and `MASS_SILENCE_*`. Before, each server module
multiplied or divided by `time_scale` itself, and the reader had to infer the direction. The number
remains in the configuration, the state, three messages, the simulators' options and two lines of
the dashboard's JavaScript. A test forbids arithmetic on it outside the clock and the simulators.

Removing it from the servers was rejected. Failure detection must stay in real seconds while leases
run faster, so two units remain whatever the design, and boxes of protocol 1 read the number.

The rule for mass silence is not limited to `time_scale > 1`. At 1 it still gives joining boxes 18.5 s
instead of 10 s when many are silent together, so a guard would have changed a mass reconnection.

### Written twice, and files with several jobs

| Finding | Change |
| --- | --- |
| Seven delays and timeouts doubled by hand, four of them in the etcd supervisor | `runtime.backoff`. The first review had kept such loops apart, when they were fewer. |
| Paths in the agent's and the gateway's policy files | `runtime.paths.expand_key_path` |
| Five `wait_until` loops in the tests | Two, blocking and asynchronous. Each caller keeps its timeout and interval. |
| Four ways to run the CLI in a test | `support.commands` |
| `agent/box.py`, 464 lines: connection, gateway search, admission and receipts | 321 lines, with `selection`, `capacity` and `answers` |
| `aggregator/control.py` also timed heartbeats and built grants | `heartbeats` and `grants` |

The duplicate finder's 40 largest pairs were imports, route tables, test data, option lists and the
three deadline loops below. Vulture found two close codes that only a test used.

Kept apart: the deadline loops of `deployment` and `simulation.faults`, of which only the comparison
with the deadline is common; and the supervisors of servers, etcd and trainers, which restart on
different conditions and already share `runtime.children`.

### What no tool had noticed

Two benchmarks no longer ran. `api_latency.py` imported a constant that had moved, and waited for a
dashboard attribute that had been renamed. The mock fleet of `leader_cost.py` ignored suspensions and
reported them as boxes leased beyond their slots. A test now imports every benchmark. It would have
caught only the first of those three faults.

The manual's 267 `lomara` command lines were checked against the CLI's commands and options. Those
in shell blocks that need one local cluster were run, from `up` to `restore`. The benchmarks, the
simulators, `cluster recover`, systemd and Prometheus were not run for this review.

## Third review

It checked the second review's items against the source again, and ran the manual
([first use](first-use.md#the-manual-on-separate-hosts)). Method: vulture on the source and on the tests, the
duplicate finder, a list of every word in the source's identifiers, and a reading of what was added
to the servers and the scheduler since `97f0fb9`. The rest of the source was not read again.

| Item | Finding |
| --- | --- |
| Dead paths | Vulture names no function or class of the source. Its variables are API fields, library attributes and two fields of the scheduler's stored format 1. |
| "Merge" | It means only the grouping of tasks, except in two message tags and `open_round.merging`, which released programs read, and in the name of RFC 7396. |
| Names | `Census`, `SymptomWindow`, turns and hints are gone, except the wire name `is_hint`. `census` remains as a hospital dataset. One test helper was renamed. A new scheduler module was named `reservation`, which already meant a sum's members, and became `idle_slots`. |
| One clock | `MASS_SILENCE_*` and all of the servers' arithmetic on `time_scale` are in `protocol/clock.py`. The dashboard divided by it in two places, and now does in one. The number itself is still carried by the configuration, the state and three messages. |
| Written twice | The finder's 45 largest pairs are imports, option lists, tables and the three deadline loops of the second review. It missed three real copies, below. |
| Diary text | None was found in the comments or the manual, by a search for its usual phrases. |
| Files with several jobs | None was split. Only the two files of message definitions exceed 400 lines. |

| Logic | Copies | Now in |
| --- | --- | --- |
| Giving coordinators nodes of their own | `LocalCluster.create` rewrote the roles that `plan_nodes` had chosen | `plan_nodes`, which `lomara init` also needed |
| Creating a state directory | The agent's explained a failure, and the gateway's did not | `runtime.files` |
| Opening a site in the CLI | A one-line wrapper in one of its two callers' modules | Deleted; both call the SDK |

### Two changed tests

`97f0fb9` is as strict as before. It demanded "not found" from some voter, and now demands it from etcd's
leader. It still demands that every voter refuses, and the same final membership.

`5fa447d` only adds a wait, and keeps every assertion. But that test restores with the leader's `access.json`
among the others, so it passed although followers wrote theirs up to 0.5 s after a revocation had returned. A restore
accepts any majority, so it could miss that revocation.

| Option | Cost |
| --- | --- |
| A restore needs every coordinator's file | It fails after the loss of one machine, which is when it is needed. |
| The leader waits until followers have replayed the change and saved it | Followers poll every 0.2 s, which every revocation would wait for. Not built. |
| The leader sends its record, and waits for a majority (chosen) | One request and one fsync. A follower's lagging replica must not replace the record, so records are ordered by epoch and cluster time. |

If no majority saves it within 2 s, the command still succeeds, and the leader logs a warning: the change is
already in force. Only then can a restore still miss it. `tests/api/test_access_record.py` pauses the followers' replicas.
