# 7.235: a node change during an upgrade from d384105 ended that release's nodes

- **Found by** the follow-up tester of 7.214, a model, from its author's note.
- **Symptom.** After `cluster replace node3 --workers 2`, d384105 coordinators exited, also at their next start, and the
  quorum was lost. At 65ccee4 that change worked, and with 92ef98a nodes it still did.
- **Cause.** That release refuses a node list with `revoked_node_serials`. The fix of 7.214 added the key for a change of
  workers or ports. A removal and a change of host have added it since 92ef98a.
- **Fix.** These changes are refused while a coordinator's supervisor answers as that release's does, without
  `may_bootstrap`. Omitting the serial would leave a removed node's certificate valid.
- **Limit.** A d384105 node that is down, or is only an aggregator, is not noticed, and must be upgraded to start again.
  The documented order upgrades such aggregators first.
- **Tests.** `deployment/test_node_list_versions.py`, and the case on real processes.
- **Cost.** One round of status requests for each change, until the list has a serial.
- **Follow-up.** On real processes, d384105 nodes survived two additions, and the removal was refused. With 92ef98a nodes all three worked.
