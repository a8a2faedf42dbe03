# 7.85: `--listen ::` refused IPv4

- **Found by** a tester, a model, as a lead.
- **Symptom.** A connection to 127.0.0.1 was refused.
- **Cause.** Python's servers set `IPV6_V6ONLY`.
- **Fix.** One function creates the listening sockets, and clears the option for `::`.
- **Tests.** `transport/test_listener.py::test_ipv6_wildcard_accepts_ipv4`.
- **Cost.** A node that must refuse IPv4 needs a specific IPv6 address.
