# K17: two boxes or gateways with one identity disconnected each other

Fixed. Both releases have it.

- **Found by** the developers, who are models. See first-use.md.
- **Symptom.** With a copied state directory or a simultaneous enrolment, neither machine kept its connection, and no
  log named the cause.
- **Cause.** The newest connection always won, which a restart needs.
- **Fix for gateways and nodes.** The leader refuses a new session, with the reason, while the name's link is open and
  responsive. The link of a process that has ended is closed, or silent after 1.5 to 5 s.
- **Fix for boxes.** Their heartbeats are 10 s apart, so the same rule would delay a restart. The newest connection
  still wins, and the loser is told why. After two short connections that ended so, an agent logs the cause and joins
  only if the name is offline. That is a header, because earlier workers refuse unknown fields in a `hello`.
- **Tests.** `gateway/test_duplicate_names.py`.
- **Limits.** Two agents of an earlier release still displace each other. The original box loses its running leases
  once, when the copy starts.
