# 7.255 A ClientApp's learned tensor order outlived its code

- **Found by:** the tester of clients and connectors, a model, on real processes.
- **Symptom:** A new bundle declared two layers of equal shapes in the other order. The next version had each layer's values under the other's name, without an error.
- **Cause:** The order was learned once, and the state directory survives a change of the code.
- **Fix:** The order's file is named after a digest of the paths, sizes and change times of the app's imported files. Every reply is also compared with the order, and an exception deletes it, which covers late imports and orders that depend on `config`.
- **Tests:** `test_changed_code_gets_its_own_order` and the two tests after it in `tests/agent/test_flower_order.py`, which failed first.
- **Cost:** With a model that records no order, a box trains once more after an upgrade, a change of the code or an exception. Code that rewrites its own modules at import does so in each process.
- **Limit:** If only `config` or a late import changes the order, evaluations use the old one until the box has trained.
- **Follow-up tester:** The script passes on real processes, and fails on 92ef98a. A stateful app continued from the state directories of both releases.
- **Expected failure:** `agent/test_flower_order.py::test_order_that_changes_with_the_config_applies_to_the_next_evaluation`.
