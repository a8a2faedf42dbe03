# 4.17 A renamed box with an old update was disconnected repeatedly

- **Found by:** the agent tester, a model.
- **Symptom:** After enrolling under another name, each connection ended with `forbidden`.
- **Cause:** The agent asked about a stored lease of its former name.
- **Fix:** `recover_leases` deletes such an update, with a warning. No box of the new name may learn
  its answer.
- **Test:** `tests/compatibility/test_stored_agent_state.py`:
  `test_renamed_box_does_not_ask_about_its_former_names_update`.
- **Cost:** That update's rounding residual is dropped.
