# Certificates and client profiles

## Problem

Every link needs mutual TLS, etcd's included. Boxes enrol at run time, so some signing key must be
online, and up to 12,000 boxes repeat their handshakes after an outage.

## Two authorities

etcd without its own user database accepts any certificate from the CA that it trusts. With one CA,
a box that could reach the etcd port could rewrite the log. So etcd and all clients trust only the
node CA, whose key stays with the operator, and coordinators hold only the client CA's key. A leaked
client CA key then cannot impersonate a server. Worker and coordinator ports trust both CAs, so
`get_peer_identity` also checks that the role `node` came from the node CA. A single CA was not
built.

## Key type

CPU milliseconds for one mutual TLS 1.3 handshake over memory buffers: three alternating runs of 200
handshakes, OpenSSL 3.0.19, on a machine at a load average of about 45, which explains the spread.

| Key | Server | Client |
| --- | --- | --- |
| P-256 | 3.7, 3.1, 2.6 | 4.0, 3.4, 2.8 |
| RSA-2048 | 4.2, 2.8, 3.0 | 4.6, 3.0, 3.2 |
| RSA-3072 | 6.1, 4.6, 5.6 | 6.3, 4.8, 5.9 |
| P-384 | 7.3, 6.3, 5.2 | 6.7, 5.8, 4.7 |

Wrong guess: that P-256 would be several times cheaper than RSA-2048. They tie. P-256 stays because
it has the strength of RSA-3072 at about 60% of the cost. At 3 ms, 12,000 reconnections cost 36
CPU-seconds, so connections must be reused and reconnections spread over time.

Session tickets are off, because a resumed session skips the check of the certificate's expiry.
Their gain was not measured.

## Errors that name the cause

Wrong guess: that a refused client would receive a TLS alert. It does over memory buffers, but the
real coordinator just closed the connection: a profile with another cluster's certificate reported
"Remote end closed connection without response" after 9 s of retries. The holder now checks its own
certificate's expiry and cluster before it connects.

## The `insecure` switch

The published figures of Flower and NVFlare are without TLS, so `bench ingest --insecure` removes it
from the worker ports for a like-for-like comparison. `benchmarks/peers/compare.py` runs both modes.
The switch also removes authentication, so the configuration refuses it unless every address is
loopback.
