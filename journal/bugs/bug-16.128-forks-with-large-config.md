# 16.128 With cells, a burst of forks with a large `config` pauses other tenants' receipts

Open. No fix was tried.

- **Found by:** two testers of limits, both models, on three real nodes with mock boxes and busy cores.
- **Symptom:** With two cells, 30 forks in a row of a task with 3.3 MB of `config` left another tenant 33 and 45% of its receipts for about 30 s, and none for 12 s. Each etcd member grew to 1.1 GB. There was no election, and the rate recovered.
- **Controls:** With one cell, or with a small `config`, its longest gap stayed at 4 s.
- **Cause, by reading:** The fork's command has the whole spec. The job's definition has it twice more, in `JobDefinition.spec` and `TaskDefinition.spec`, and both cells' logs store that. Admission counts only the request's body, which is a few bytes.
- **Possible fix:** From cluster version 5, send the `config` once and only when it changes, and charge an action the bytes that it logs.
- **Test:** `cells/test_pending_changes.py::test_definition_has_the_config_once` is a strict xfail for the duplicate alone.
