# 7.141: an outdated cluster directory found no quorum in a healthy cluster

- **Found by** the tester of the log's fixes, a model.
- **Symptom.** `cluster replace` reported "no quorum" for the only live coordinator that the copy listed.
- **Cause.** A node change asked only the directory's other coordinators.
- **Fix.** After one failed check it follows the supervisors' node list, as `cluster members` does.
- **Tests.** `tests/deployment/test_outdated_directory.py`: `test_copy_replaces_the_only_live_coordinator_that_it_lists`.
- **Cost.** One round of status requests for each differing list, after a failed check.
