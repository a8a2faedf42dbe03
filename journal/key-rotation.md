# Rotating the authorities

One leaked node key meant a restore into a new cluster, and enrolling 12,000 boxes again.

## How a box comes to trust the new node CA

| Option | Why not, or why |
| --- | --- |
| Distribute the new CA first, and wait for every box | One box that is off, or any agent of an earlier release, is lost at the switch. |
| Let a box take whatever CA a coordinator offers | Whoever has the leaked key could then install a CA of their own, for ever. |
| The old CA signs the new one's key, and nodes send that with their certificates | Chosen. An unchanged client still connects, and only the offline key can add a CA. |

The existing CAs have a path length of 0, which forbids an intermediate. A *self-issued* certificate does not count toward it
(RFC 5280, section 4.2.1.9), so every generation has the same name, and key identifiers tell them apart. A test with two rotations
confirms that for OpenSSL. The nodes still trust both CAs directly before the switch: they must for the client CA anyway, and etcd then
needs no such chain.

Equal names hide which CA has signed a peer's certificate. So a client CA starts its serials with a digest of its key, and the
serial that the state already has for each box says who has renewed.

## What it does not do

While the old client CA is trusted, its key can forge any identity and renew that under the new CA. Preventing this needs a record of
every public key, which no release has kept. The audit log shows the renewals of users and gateways, and the overlap should be short.

## A renewed certificate that was not used

A renewal at start-up replaced the TLS context while the first connection was in its handshake. The request to reconnect found no
connection, so the box stayed on the old certificate. The connector now refuses a connection whose context has been replaced.
