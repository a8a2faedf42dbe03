# Failure timeouts from one heartbeat

## Problem

The timeouts by which coordinators and workers detect each other's silence were 19 constants in eight files. They depend on
each other: a worker must keep its boxes through a takeover (3 s < 4 s), and shed them before its session ends (4 s < 5 s).
Nothing stated that order, and the heartbeat itself was defined twice, for the log and for the links.

## Options

| Option | Result |
| --- | --- |
| A field for each timeout, with the present values as defaults | One table, but any single field can break the order. |
| Multiples of one interval, in `protocol/timing.py` | Chosen. The order holds at every interval, and every default is the same number as before. |
| The same, with a key in `cluster.toml` | Not built. Gateways would have to receive it, and the box protocol's 3 s and 5 s, etcd's election timeout and the polling intervals do not scale with it. No deployment has run with another value. |

The interval is an integer of milliseconds, because `3 * 0.1` is not `0.3`, and a seeded run must replay as before.

`NodeConfig` carries the `TimingConfig` to the driver, the controller and the links. `tests/deterministic/test_timing.py` injects
a heartbeat of 1 s, and measures the takeover and the end of a session.

## A wrong guess

That test first expected a session to end 50 s after the takeover, and measured 75 s. The simulated workers relink only after
their link's timeout, and a new leader restarts its wait with each link that arrives.

## Not done

Real and cluster seconds are both `float`. A `NewType` of `float` loses its type in any addition, so it would need a cast in most
expressions. `protocol/clock.py` remains the only place that converts between them.
