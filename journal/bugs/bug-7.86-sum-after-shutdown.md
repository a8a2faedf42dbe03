# 7.86: a stopping worker started a sum

- **Found by** a tester, a model, as a lead.
- **Symptom.** `_compute_sum` logged an `AttributeError` at SIGTERM. The late start was reproduced on the writer alone.
- **Cause.** A flush timer outlived the cancelled uploads, whose slots were released.
- **Fix.** The worker stops new batches before it cancels its tasks.
- **Tests.** `aggregator/test_shutdown.py`.
- **Cost.** None.
