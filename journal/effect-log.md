# The log keeps commands, not effects

## The problem

Every replica runs every rule, so a changed rule needs a new log format and a frozen copy of the old rules
([log-format-4.md](log-format-4.md)), and replay caps one log near 7,300 leases a second. A log of effects has neither cost: the
leader records what changed, and a follower assigns it. The leader is the bottleneck, so the change had to cost it under 15%.

## Options

`experiments/effect_log/` charges a real leader for the tracking, the encoding and the bytes. The runs are
`benchmarks/leader_cost.py --gateways --fleet-scale 0.333` at `d4a430c`: 40,000 boxes and 140 tasks on four cores of a busy machine,
alternating with the baseline.

| The batch holds | Leader's µs a lease | Over its baseline | Seconds to fill 95% of the slots | Could a follower use it? |
| --- | --- | --- | --- | --- |
| **Commands** | 337, 330, 346; later 338, 354, 350 | | 7.5 to 11.5 | Yes |
| Each changed box, whole | 367, 371, 374 | 10% | 11.5 to 12.6 | No: it lacks jobs, rounds, tasks, usage and blobs |
| Assignments to eight types of record | 382, 383, 374 | 12% | 12.6 to 14.1 | No: it lacks every dictionary, list and set |
| Those to all types, and changes of their containers | 398, 408, 405 | 16% | 19.3 to 22.0 | Nearly: it lacks stable record IDs, and some nested containers |

## Decision

Commands stay. The only form that is nearly complete costs 16% over a run in which the leader is 40% idle. While the leader is
saturated it halves the rate of grants, and the run acknowledged 21% fewer updates. The cost is fixed for each change, so every later
saving in the rules raises the percentage.

The gain is also smaller than it looks. A follower keeps its scheduler current for a takeover, so it must still get every
notification, in order, between the changes that it refers to. Whole records once a batch lose that order. The follower's side was
not built, so its saving is not measured.

Cells remove the cap on one log instead ([cells.md](cells.md)).

## Wrong guesses

- The first two prototypes were meant as lower bounds that would settle the question. Both came in under 15%, and only the third exceeded it.
- Tracking assignments looked like the main cost. The containers add a third to it on average, and far more at saturation. Why
  the saturated rate falls by more than the mean cost rises was not traced.
- The first run of the third prototype crashed its leader, because a list's slice has no encoding. It was repeated.
