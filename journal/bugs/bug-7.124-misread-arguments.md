# 7.124 Arguments of a change were accepted and misread

- **Found by:** the tester of clients, a model.
- **Symptom:** `changes?from_version=30` applied at once. `config."a.b"=2` added a key with quotes. `--unset optimizer.learning-rate` reported a change. `model pull` wrote mode 644 under umask 077.
- **Cause:** Actions ignored their query string, keys were taken literally, a null vanished before validation, and the mode was fixed.
- **Fix:** The API refuses an action's query string and an unknown optimizer key. The CLI removes a key's quotes. `Model.save` applies the umask.
- **Remainder:** `config."a"."b"=2` set the key `a"."b`. A key with quotes is now parsed as TOML, and refused if nested (`test_key_with_quotes_must_be_one_key`).
- **Test:** `test_change_with_an_ignored_key_is_refused`, `test_quotes_are_no_part_of_a_key` and `test_file_mode_follows_the_umask`.
