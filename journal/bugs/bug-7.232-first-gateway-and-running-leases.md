# 7.232: a site's first `min_sum_size` gateway refused the updates of running leases

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** The gateway started while three boxes trained. Their leases expired, and no version appeared for 56 s.
- **Cause.** Tickets had the site's signature only once the site had a gateway. The nodes now refused the boxes, and the gateway
  refused their tickets.
- **Fix.** Every ticket has the site's signature, unless a worker of the first release, which would refuse it, is live. Sending
  the grant again was rejected, because released agents keep the first ticket.
- **Tests.** `tests/gateway/test_first_gateway.py`.
- **Cost.** One more HMAC and 45 more bytes for each ticket of a site without gateways.
