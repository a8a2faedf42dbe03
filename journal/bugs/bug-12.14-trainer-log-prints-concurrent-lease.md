# 12.14: `trainer-log` printed a concurrent lease of another tenant

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** `trainer-log --task` printed another tenant's lease, which could displace the failed lease's output.
- **Cause.** A failure's record was a byte range of the log file that all processes of a trainer share.
- **Fix.** Every process writes to a pipe, as sandboxed ones did. The agent appends to the shared log, and keeps the last 256 KiB for the lease that holds the process. That ends when the process is released, since another lease can take it during the upload.
- **Tests.** `agent/test_concurrent_lease_logs.py`, which was a strict xfail.
- **Cost.** The agent copies an installed trainer's output, and a trainer that prints 64 KiB while the agent is stopped waits for it.
