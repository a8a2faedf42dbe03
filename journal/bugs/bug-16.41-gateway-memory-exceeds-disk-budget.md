# 16.41 A gateway's upload memory exceeded its disk budget

- **Found by:** a tester of the fixes, a model.
- **Symptom:** With `spool_budget_mb = 10`, a gateway reported a spool of 376 MB, and held 32 MB of updates on its disk.
- **Cause:** A spool offers the larger of its memory and its disk budget. That suits a node, but a gateway also saves the updates in its memory, to survive a restart.
- **Fix:** A gateway's upload memory is at most its disk budget.
- **Test:** `tests/gateway/test_disk_budget.py`.
- **Cost:** A gateway with such a small budget holds fewer updates, as its settings say.
