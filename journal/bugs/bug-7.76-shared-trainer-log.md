# 7.76: a trainer read another tenant's output

- **Found by** a developer, a model, by reading the code.
- **Symptom.** With one bundle and dataset, the second tenant's sandboxed trainer read all 200,007 bytes that the first had printed.
- **Cause.** Its stdout was the shared log file, which it could reopen as `/proc/self/fd/1`.
- **Fix.** A sandboxed trainer writes to a pipe, which the agent copies to the log. The log keeps its name.
- **Tests.** `agent/test_sandbox.py::test_trainer_cannot_read_another_tenants_output`.
- **Cost.** The agent copies the output. What a trainer prints after the agent's death is lost.
