# 7.225: `certificate reissue` refused everything because of one node's outdated certificate

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** Another copy of the cluster directory removed a node and added it again. Once the first copy had the new node list,
  its `certificate reissue` said that the node was removed, and renewed nothing.
- **Cause.** The default paths included that node's revoked certificate, and one refusal ends the command.
- **Fix.** The default paths omit revoked certificates, each with a warning. One that is named is still refused.
- **Tests.** `tests/security/test_reissue.py`: `test_revoked_copy_of_one_nodes_certificate_does_not_block_the_others`.
- **Cost.** None.
- **Follow-up.** On real processes, the others were reissued and restarted in turn. The named revoked certificate was refused, and the current one was not.
