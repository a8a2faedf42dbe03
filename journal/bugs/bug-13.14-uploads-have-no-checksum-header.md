# 13.14: S3 uploads have no checksum header, and `prune` leaves multipart uploads

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** S3 uploads have no checksum header, which a bucket with Object Lock requires. `prune` leaves interrupted multipart uploads.
- **Cause.** `deployment/s3/bucket.py`.
- **Fix.** None has been tried. It is open.
- **Tests.** `deployment/test_s3_uploads.py::test_upload_has_the_checksum_that_object_lock_requires`, `test_prune_aborts_an_interrupted_multipart_upload`, as a strict xfail.
