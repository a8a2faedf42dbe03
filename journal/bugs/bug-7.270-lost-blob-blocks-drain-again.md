# 7.270: a lost blob blocked the drain of its former holders again

- **Found by** the follow-up tester of the second fix of 7.60, a model. No release had it in this form.
- **Symptom.** As in 4.27: after a forced recovery and the replacement of both lost machines, `cluster drain` refused
  both until the task was deleted. It has no override. The script of 4.27 missed it, because it deletes the task first.
- **Cause.** That fix counted former holders as holders of a last copy, and changed the two tests of 4.27 to match.
- **Fix.** The status counts them separately, in `former_copy_count`. Only a removal is refused for them, because it is
  final. A drained node can return with its disk, so a drain succeeds and warns.
- **Tests.** `leadership/test_inventories.py::test_blob_without_any_file_is_no_nodes_last_copy` and the last drain of the holder in
  `deployment/test_lost_copies.py` are restored, and failed first. `deployment/test_empty_mount_point.py` now requires the refusal of a
  real removal, and its success with the option or the disk. Both cases were repeated on real processes.
- **Cost.** One field in the status. While a blob is lost, removing a former holder still needs `--accept-data-loss`.
- **Rejected.** Taking `cluster replace` as proof of a lost disk: a reinstalled machine is the likeliest to have an empty mount point.
- **Follow-up.** A new tester, a model, found the changed mount-point test as strict for removals. Without this fix it fails at the drain, and
  without `is_removal` at the removal. The test of the warning fails without the fix too.
