# 7.139: no node started on a Python without `os.memfd_create`

- **Found by** the tester of the log's fixes, a model. The fix of 7.101 caused it; no release had it.
- **Symptom.** On conda-forge's CPython 3.11.17, `lomara node` exited at once with `AttributeError`.
- **Cause.** A Python that was built for glibc before 2.27 lacks that function, also on a later system.
- **Fix.** `create_memory_file` calls the C library, so a server needs glibc 2.27 or later only at run time.
- **Tests.** `tests/deployment/test_memory_files.py`.
- **Cost.** None.
