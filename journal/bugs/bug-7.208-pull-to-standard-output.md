# 7.208 `model pull -o /dev/stdout` appended its message to the model

- **Found by:** a tester of the clients' fixes, a model.
- **Symptom:** A pipe received the model and then "Wrote version 3", which is no valid safetensors file. `Model.save("new/")` also wrote a file `new`.
- **Cause:** 7.171 let the command write to a pipe, and checked the trailing slash only in the command.
- **Fix:** The message goes to standard error if the model goes to standard output. `save` refuses a trailing slash.
- **Test:** `tests/client/test_saved_model.py`.
