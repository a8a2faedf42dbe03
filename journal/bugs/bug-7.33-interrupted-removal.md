# 7.33: an outage during `cluster remove` blocked the cold start

- **Found by** a tester, a model, as a lead; confirmed by the developer of the fix, a model.
- **Showed** as no quorum among three intact coordinators.
- **Cause.** The node list had three nodes and etcd four voters, so groups of two elected nobody.
- **Fix.** Groups follow the logs' voters ([1.16](bug-1.16-cold-start-during-growth.md)), and a voter's supervisor
  finishes the removal within 10 s. The order stays: a live node that lost its member first would rejoin.
- **Test.** `test_removal_that_an_outage_interrupted_is_finished` fails at 92ef98a.
- **Cost.** Until the removal is finished, the removed node counts as the one lost disk.
