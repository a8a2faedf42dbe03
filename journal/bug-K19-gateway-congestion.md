# K19 Congestion between gateways and the centre delays versions

Open. Recorded by the developers, who are models.

Sum traffic rose in the middle of the full-size run, and versions were up to 17 s late. The cause is unconfirmed. See gateway-delivery.md.

No fix has been attempted, and it has no test yet.
