# 16.92 A trainer's output on a stalled disk stopped the agent

- **Found by:** a model, by reading. The gateway developer, a model, reproduced it with a real agent whose log was a named pipe that nothing read.
- **Symptom:** The box was offline 18 s after its trainer had printed. It could not have stopped that trainer either. Release 0.5.0 let an installed trainer write the file itself.
- **Cause:** The agent copied the pipe to the log on its event loop.
- **Fix:** A thread writes it. With 1 MiB unwritten the agent stops reading, so only the trainer waits. The same run kept the box online.
- **Test:** `tests/agent/test_stalled_log.py`.
- **Cost:** While the log is stalled, a lease's end waits up to 5 s for it. The start and the end of a lease still use the state disk on the event loop.
