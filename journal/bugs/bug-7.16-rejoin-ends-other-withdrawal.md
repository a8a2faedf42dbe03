# 7.16 `site rejoin` ended the withdrawal from another tenant's task

Fixed. Found by the tester of clients and connectors, a model.

**How it showed.** A site withdrew from `lab/model`, which was deleted. It later withdrew from and rejoined `other/model`,
and lab's next `model` then trained at the site.

**Cause.** `rejoin_site` removed withdrawals by task name alone.

**Fix.** It removes that of the existing task's tenant. Without a task it removes the only withdrawal of that name, and
refuses if there are several. `--tenant` chooses among them, so every withdrawal can still be ended.

**Test.** `tests/api/test_withdrawals.py`, which fails without the fix.

**Cost.** One optional field.
