# 2.6: a file with another blob's bytes was accepted

- **Found by** the storage tester, a model.
- **Symptom.** After a misdirected write, the scrub passed and a version was built on the wrong base model.
- **Cause.** A local read compared the bytes only with the file's own trailer.
- **Fix.** Every local read passes the committed digest, which the trailer and the bytes must both have. `ListBlobs`
  carries the digests of the node's copies to the worker that scrubs.
- **Rejected.** The blob's ID in the trailer would change the format, and protect no existing file.
- **Test.** `storage/test_replication.py::test_file_with_another_blobs_content_is_replaced`.
- **Cost.** About 65 bytes per copy in each `ListBlobs`. The scrub knows a new blob's digest after up to 30 s.
