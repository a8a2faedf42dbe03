# 7.259 A family's header could exceed what workers read

- **Found by:** the core tester, a model, by reading.
- **Symptom:** Three members with 3 MB headers and `fedadam` got receipts and never published. Six with `fedavg` were never composed.
- **Cause:** Each model's header is limited to 4 MiB, and every file's to 16 MiB. Nothing bounded the sum of the heads, which FedAdam's state lists twice.
- **Fix:** `ModelInfo` has upper bounds on the trunk's and the head's entries. A submission, a rejoining resumption or a change to `fedadam` is refused if their sum exceeds the limit. A higher limit would not work, because released agents have the same one.
- **Test:** `tests/api/test_merged_limits.py`.
- **Cost:** The bound counts about 30 bytes too many for each tensor, so a family just under the limit is refused. Members that an earlier release accepted count as 0; splitting such a family lets it publish.
- **Follow-up:** a second tester upgraded such a family from `92ef98a` on a real cluster, and compared the bound with real headers. That found [7.279](bug-7.279-header-bound-refuses-working-family.md), whose lower bound replaces this one, and [7.280](bug-7.280-stall-names-no-error.md).
