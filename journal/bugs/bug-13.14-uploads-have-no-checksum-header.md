# 13.14: S3 uploads have no checksum header, and `prune` leaves multipart uploads

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** S3 uploads have no checksum header, which a bucket with Object Lock requires. `prune` leaves interrupted multipart uploads.
- **Cause.** `deployment/s3/bucket.py`.
- **Fix.** Each `PutObject` and `UploadPart` has `Content-MD5`, except for a directory bucket, which by Amazon's reference refuses it. `prune` aborts the uploads of blobs under its prefix while it holds its lock. Without those rights it prunes as before, and warns.
- **Tests.** `deployment/test_s3_uploads.py`, on MinIO. Two were strict xfails. That of `prune` used a key that no backup writes, and now also checks that such keys stay. Amazon's own service was not run.
- **Cost.** An MD5 of each uploaded byte. `prune` lists the whole bucket's unfinished uploads, because MinIO takes a prefix for a whole key.
