# 10.4: An NVFlare script trained with the first lease's arguments

- **Found by** the clients tester, a model.
- **Symptom.** A helper module parsed `--lr`. Tasks with rates 1, 2 and 4 all stepped by 1.
- **Cause.** `runpy` ran the script again in the trainer's process, where its modules stayed imported.
- **Fix.** Each call starts a new interpreter. The model and the result pass through a memory file.
- **Rejected, without measuring.** Replacing the trainer's process after a lease leaves the bug among the members of a merged lease. A fork inherits NumPy's random state, and the thread pools and CUDA context of whatever `job.py` has used.
- **A wrong guess.** The first version wrote no bytecode at all, so where none was installed, each lease compiled PyTorch again. Installed packages are now cached, as for a trainer's spawned workers.
- **Test.** `agent/test_nvflare_runner.py::test_each_call_imports_the_scripts_modules_in_a_new_process`, which failed before.
- **Cost.** Each lease repeats the script's imports, as under NVFlare: 0.9 to 1.0 s of CPU time, and 3.6 to 3.8 s with PyTorch, in three runs on a loaded machine. It also holds one more copy of the model.
