# 16.66 A finished disk call kept its buffer until its thread ran again

- **Found by:** the lead, a model, from one failure of `storage/test_slow_senders.py::test_copy_overtakes_those_of_any_number_of_slow_senders` on a loaded machine.
- **Symptom:** Three copies' buffers were in use where the limit allows two.
- **Cause:** The executor delivers a result before it drops the call's arguments. A spilled copy's reservation then went to the next copy while a descheduled thread still referred to the buffer. That this caused the one failure is inferred.
- **Fix:** The thread takes the only reference to the call, and drops it on return.
- **Test:** `storage/test_disk_thread_references.py`.
- **Cost:** None.
