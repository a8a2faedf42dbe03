# 7.84: `cluster drain --undo` accepted an unknown node

- **Found by** a tester, a model, as a lead.
- **Symptom.** It said that the mistyped node is in use again, and exited with 0.
- **Cause.** Only a drain checked the name.
- **Fix.** The command checks it. The API still accepts any name, because `cluster add` undoes a drain before the leader knows the node.
- **Tests.** `cli/test_drain.py`.
- **Cost.** One status request.
