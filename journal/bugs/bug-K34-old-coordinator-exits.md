# K34 A coordinator that is not yet upgraded can exit

Closed: [mixed clusters are refused](../log-format-4.md#mixed-clusters). Recorded by the developers, who are models.

- **Symptom.** With one of three coordinators upgraded from 92ef98a, the other two coordinator processes were paused for
  3 s. The upgraded one led, and after it was killed no version appeared for 40 s, when the run ended.
- **Cause.** Earlier releases exit at a batch or snapshot of format 3. An upgraded follower gave them only 1.5 s to take
  over, and saved snapshots 10 minutes after its start.
- **Fix.** While the log has an earlier format, a follower saves no snapshot. It takes over only if a majority answers its
  probe and all of those are upgraded, or else after 15 s more, since an earlier release may be unable to replay the log.
- **Test.** `compatibility/test_mixed_cluster.py::test_upgraded_follower_leads_only_when_no_earlier_release_can`.
- **Measured.** Three rolling upgrades from 92ef98a under training, each with a killed leader: the case above, the leader
  first, and the leader last. No version changed or went back, and the API was silent for at most 3.2 s.
- **Cost.** During an upgrade, a failover takes 15 s longer if no earlier coordinator can lead, and either one of them
  answers or no upgraded majority does.
