# The HTTP API and the dashboard

## Problem

Any coordinator must answer any request correctly through a failover, on the same event loop that
runs the leader, where a stall of about half a second causes an election.

## Decisions

**Forward an operation, not the HTTP request.** The contacted coordinator authenticates, validates
and rate-limits, then sends the leader a small envelope with the caller's identity. A redirect would
make every client reach every node, and proxying the request would send models through the leader.
Neither was built. Only a coordinator's certificate may forward, because the envelope asserts an
identity.

**Abandon a forwarded attempt when the leader changes, not after a short timeout.** A paused leader
keeps its connections open. A timeout short enough to be useful would also fire on a slow commit.
With the leader's node stopped by SIGSTOP, a read on a follower returned after 0.62, 0.62, 0.62,
0.72, 1.07 and 1.43 s, without an error. With both other nodes stopped, the first request got
`no_quorum` after 1.1 s and the next ones after 2 to 4 ms.

**The audit log is the idempotency table.** A retried `pause` could undo a later `resume`, and a
retried `delete` could report `not_found`. The audit entry already commits with its action, so it
carries the request's ID. Actions that return a token or a certificate are repeated instead, since
their result is not stored. The window is the log's last 10,000 entries.

**The site token contains the node CA's certificate.** A fingerprint would be shorter, but needs an
unverified connection and our own chain check. With the certificate, enrolment is ordinary TLS.

**A loopback proxy logs the browser in.** Importing a client certificate into a browser is awkward,
and passwords would be a second credential system. Cookies are not confined to a port, so the
proxy's cookie is confined to a random path.

## What was wrong

- **Followers do not know entitlements.** Each replica first sampled its own scheduler, and every
  test passed. A follower never plans, so on a real cluster its dashboard and metrics showed an
  entitlement of 0 where the leader had 47.5 slots. Coordinators now sample the leader.
- **A follower refused a user who had just been reinstated,** from its lagging replica, in 4 of 8
  runs of a CLI test. A local refusal is now confirmed with the leader.
- **The backup snapshot was encoded on the leader.** The request took 4.0 s at 120,000 boxes, where
  followers take over after 1.7 s. A follower now encodes it (2.3 s in a later run).
- **A stall that was not in the server.** During 200 MB submissions to the leader, a health probe
  sometimes took 0.3 to 0.55 s. The guess was that freeing the spool file blocked the loop, but
  moving that to a thread changed nothing. The probe shared a process with the submitting client.
  From its own process, no probe took over 60 ms in 12 submissions and pulls.
- **Actions took 1 to 1.6 s at 120,000 boxes** in the first benchmark, and 50 to 90 ms with
  `OPENBLAS_NUM_THREADS=1`, which nodes already set. The scheduler's BLAS threads were spinning on a
  busy machine.
- **The first screenshot showed "NaN undefined"** for the update size: task status exposed a
  positionally encoded record. Tests now check the pages and the OpenAPI document for this.

## Measurements

`benchmarks/api_latency.py`, five requests per route to a follower. The 32-core machine had a load
average of 85 to 100 from other work. Each cell is the range of the routes' medians, then the slowest
request, in milliseconds.

| | Real cluster and fleet: 11,500 boxes online, 14 tasks | Mock log: 12,000 boxes, 14 tasks | Mock log: 120,000 boxes, 140 tasks |
| --- | --- | --- | --- |
| Reads | 4 to 98; 313 | 1 to 20; 77 | 1 to 85; 90 |
| Actions | 35 to 263; 492 | 6 to 56; 61 | 47 to 70; 106 |
| Dashboard views, from page load to paint | 373 to 453; 636 | 154 to 202; 606 | 298 to 482; 652 |
| Backup snapshot, once | 752 | 303 | 2,322 |

The mock-log runs have every bounded list at its limit and every slot leased, but no update traffic,
so they do not show a saturated leader. An earlier run at 120,000 boxes had reads of up to 288 ms and
actions of up to 150 ms. The slowest read there is the site list, which scans the fleet on the
contacted coordinator in steps of 5,000 boxes. A 200 MB model took 1.1 to 2.2 s to submit and 0.6 to
1.3 s to pull, on a real cluster without boxes.
