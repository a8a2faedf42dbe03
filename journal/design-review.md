# Design review of the whole source

The packages were written in parallel against shared message types. This review looked for what that
leaves behind: imports that cross the architecture, logic written twice, and code without a caller.
It changed no message and no decision. Snapshots lost one unread field.

Method: read every module outside `scheduling`, `verification`, `simulation/virtual` and
`simulation/workload.py`. In the first three, read most signatures, constants and comments. Then run
a textual duplicate finder, vulture, ruff's `ARG` rules, and a script that lists fields that are
never read and defaults that are never overridden.

## Imports

The import test passed before the review, but only because its list of layers had been fitted to
the code: `deployment.config` was a layer of its own, far below the rest of its package.

| Finding | Change |
| --- | --- |
| `deployment` and `consensus`, and `deployment` and `storage`, imported each other | The configuration is the module `lomara.config`. The test no longer admits a split package. |
| `protocol` read and wrote files | `runtime.files` and `runtime.toml`. The pure part is `protocol.validation`. |
| `leadership` imported `storage` for rendezvous ranking | `protocol.placement`: a rule on which processes agree without a message. `storage` now lies above `leadership`. |
| The agent imported the trainer process's module for `map_file`, and the trainer process imported `transport` for one type | Both moved down. |

The test that forbids I/O modules now covers `protocol`, `aggregation` and `leadership` too.

## Written twice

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

## Alike, and kept apart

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

## Dead code

`CompletedUpload.abandon`, `RoundSummary.update_norm` (computed each round, and ignored by the split
decision), a counter in the placer and two parameters. Vulture missed `update_norm`, because a keyword
argument of that name counts as a use. The parameters that ruff still calls unused belong to
handlers and callbacks with a fixed signature.

## Left as it is

- The tests have six `wait_until` helpers, with different timeouts and for blocking, awaitable and
  plain conditions.
- Methods keep a bare verb where the receiver is the noun (`log.append`, `scheduler.plan`).
