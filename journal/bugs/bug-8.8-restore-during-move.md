# 8.8: A restore misses the boxes of a moving site

- **Found by** the maintenance tester, a model.
- **Symptom.** After the restore of a backup that overlapped `cell move`, the site's lease IDs were reused, and it trained no more.
- **Cause.** Its boxes were only in a message between two cells, which the new history did not renumber.
- **Fix.** The receiving leader renumbers them, and the message's sequence floor, before it logs the message. See [histories](../histories.md).
- **Tests.** `tests/cells/test_histories.py`, at cluster versions 4 and 5.
- **Cost.** After a restore or a recovery, a leader reads the tag of each message from another cell.
