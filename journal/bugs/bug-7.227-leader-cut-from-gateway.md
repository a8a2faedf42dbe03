# 7.227: a site was idle while its gateway reached only the followers

- **Found by** the core tester, a model.
- **Symptom.** A gateway with `min_sum_size = 2` lost its link to the leader's node alone. Its three boxes published nothing
  in 60 s. Killing that node instead did no harm.
- **Cause.** Followers recorded only the nodes that asked them for a leader, so nothing caused an election.
- **Fix.** Followers also record the sites of unrevoked gateways. A leader resigns if for 15 s a site that has had a gateway
  asks a follower, and has neither a session with the leader nor a request to it.
- **Cost.** A site can now cause elections. Each doubles that coordinator's timeout, up to an hour, and only an hour
  without a cut-off site resets it. If no coordinator is reachable from every site, the sites take turns at that pace.
- **Rejected.** A follower could relay the link, but the leader would have to trust it for the gateway's identity.
- **Test.** `tests/api/test_isolation.py`. With three real agents, the task resumed within 30 s, after one election.
- **Follow-up.** A new tester, a model, used real processes. A paused or fully cut-off gateway caused no election, and one that reached one follower caused one.
  One that was cut off from each new leader caused four in 150 s, and another site's 1 s rounds had no gap over 4 s. It found 7.269.
