# 16.120 A merged member's lost latest version stayed unreadable, and `task recover` ignored it

- **Found by:** the operations tester, a model, on real processes.
- **Symptom:** Every copy of a finished member's last version was deleted. `task recover` said that everything was readable, `model pull` failed, and a backup retried for minutes.
- **Cause:** A recovery counts the latest version as readable if the merged model is, because that has all of its tensors. Nothing made the member's file again.
- **Fix:** The repairer orders such a blob with the merged model as its source. The worker extracts the member, checks the blob's digest and stores it under its ID. Nothing is lost, and no command is needed.
- **Rejected:** Listing it as lost would roll the member back, although its tensors exist.
- **Tests:** `leadership/test_member_repair.py`.
- **Real run:** The script no longer sees a loss to wait for. With a fixed wait, `model pull` succeeds.
- **Cost:** None. A worker of 0.5.0 fails the order, which then goes to the next node. Version 0 is the submitted file, and cannot be extracted.
