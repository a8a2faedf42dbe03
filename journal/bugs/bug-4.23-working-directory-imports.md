# 4.23 Servers imported files from the working directory

Fixed. Found by the field tester, a model.

**How it showed.** `lomara up` failed in a project that has a `secrets.py`, and that file ran inside the servers.

**Cause.** `python -m` puts the working directory first on `sys.path`.

**Fix.** `create_module_command` adds `-P`, and starts every server, gateway worker, fleet shard and proxy. The simulator's
process pool, whose command `multiprocessing` builds, gets `PYTHONSAFEPATH`; that part has no test. Trainers already had `-P`.

**Test.** `tests/deployment/test_working_directory.py`, which fails without the fix. The tester's script no longer shows the bug.

**Cost.** None.
