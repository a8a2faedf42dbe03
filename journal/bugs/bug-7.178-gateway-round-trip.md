# 7.178: a gateway with a round trip of 0.4 s never linked

- **Found by** the core tester, a model.
- **Symptom.** Behind a proxy that added a round trip of 0.4 s or 0.6 s, a gateway enrolled and then had no link after 60 s.
  It linked at 0.1 s.
- **Cause.** A probe for the leader had 1 s for three round trips (TCP, TLS and the request), and its timeout closed the
  connection.
- **Fix.** A gateway's probe gets 5 s, and its handshake 15 s. Nodes keep their timeouts. Every coordinator is probed
  at once, so a silent one delays no other; but a probe that a partition has swallowed is repeated up to 4 s later.
- **Test.** `test_gateway_links_although_each_connection_takes_long`. A real gateway linked at 0.4 s and at 1.2 s.
- **Follow-up.** A real gateway linked again 0.70 to 0.77 s after its leader was paused or killed, against 0.65 to 0.86 s before.
