# Gateways

## Problem

Every box's update reached the consortium's servers: 9 GB/s in and as much out, and the servers saw each one.
A hospital's boxes download the same few models, and aggregation is a sum. `gateway-hold.md` has the traffic
figures; this entry has the design. None of the alternatives below was built, so they have no numbers.

## One implementation

The worker was split into the half that serves boxes (`aggregator/ingest.py`) and the half that stores and
merges. A gateway is the first half with another model source, flush deadline and sum store. It has a session
in the state machine like any worker, so grants, credits, suspension and failover needed no second path.

## Trust

- **Reports.** The leader filters a gateway's frames before it logs them, instead of checking in the state
  machine, so replay stays as it was and no bad number reaches the log.
- **Tickets.** A key derived for the site would let a gateway forge tickets that the centre accepts. So the
  leader signs each ticket with the cluster's secret, and again with the site's key, which only lets the
  gateway verify it. The second signature covers the first. Otherwise one box could corrupt the first, pass the
  gateway, and get the whole sum refused.
- **Sums.** The node that stores a sum could report it itself, but the gateway would then need a second way to
  learn verdicts. Instead the node signs the report, and the gateway sends it on its own link, with the
  existing repetition after a failover.
- **Server certificates.** The node CA's key is offline, so the client CA signs gateways. Their only host name
  is a hash of the site, and TLS's own name check then keeps one site's gateway from posing as another's.

## Keep the raw updates

A running sum would need almost no disk. But one member that is acknowledged elsewhere, as happens whenever a
gateway restarts, would cost the whole sum. Uploads in progress already need about as much disk as the held ones,
so the gateway keeps each update, as a hard link to its spool file, and adds them when it sends.

## Reservations

A sum that is refused for one member must be sent again, and under `min_sum_size` the two sums would reveal that
member. So the gateway reserves the members first, and nothing that one box does can then abandon one.

The first version remembered which workers had asked about a reserved update, and answered them at the commit. It
missed a larger loss: a box that returns after a dropout asks about every unanswered update, which abandoned those
that its gateway still held. The leader now passes such a question to the holder, and workers repeat unanswered
questions every 2 s, which made the list of askers unnecessary.

At first no question could abandon a reserved update. The deterministic simulation then stalled a task in about one
seed of 70: a gateway had lost its disk between the reservation and the commit, and each member kept its box from the
task for 12 minutes, because a round below its minimum makes nothing stale. A reservation now names the holder, whose
own question abandons the update. A gateway that restarts with only some members of a sum gives up the others.

## Port 443

- Relaying sums through the coordinator's HTTPS port would put hundreds of MB/s on the leader's event loop.
- `SO_REUSEPORT` among the workers cannot also serve the API, or choose a worker.
- Chosen: a small process forwards TLS unopened, by the ALPN name in the ClientHello. The port is a setting of the
  node, not of the cluster, so an existing cluster adds it with a restart.
