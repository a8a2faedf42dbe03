# 7.144 A message left although its egress entry could not be written

- **Found by:** a tester, a model, from reading. Both releases with an egress log have it.
- **Symptom:** With a full or failing disk, a box or a gateway sent updates, sums and control messages that its egress log lacked.
- **Cause:** Python's logging handlers print a failed write to standard error and return.
- **Fix:** `EgressLog.record` raises. A lease then fails before its upload, a control message closes its connection instead of leaving, and a gateway retries its sum. An incomplete line is terminated before the next entry.
- **Tests:** `test_update_stays_on_the_box_without_its_egress_entry` and `test_box_is_offline_while_it_cannot_log_its_messages` in `tests/agent/test_file_faults.py`. Both failed first.
- **Cost:** A box whose state directory's disk is completely full is offline, where it used to refuse leases with `disk`.
- **Real processes:** an agent under a file size limit went offline, named the cause, and returned once the limit was lifted. Each of its acknowledged updates had an entry. For a gateway, see 7.198.
