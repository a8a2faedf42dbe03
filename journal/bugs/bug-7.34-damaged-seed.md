# 7.34: a damaged seed crashed a restored coordinator

- **Found by** a tester, a model, as a lead; confirmed by the developer of the fix, a model.
- **Showed** as a decoding error at each load of the log, after an incomplete copy of `data/`. By reading, a node
  without the file could lead an empty cluster.
- **Cause.** The seed was decoded unconditionally, and only its presence marked a restore.
- **Fix.** A node with a history ID waits until some coordinator has installed the seed, and logs what it lacks.
- **Test.** `test_restored_log_begins_only_from_an_intact_seed` fails at 92ef98a.
- **Cost.** One more read at each load of a restored cluster.
