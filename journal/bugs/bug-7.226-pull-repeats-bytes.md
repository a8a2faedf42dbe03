# 7.226: a pull that changed holders read the blob again from its start

- **Found by** the core's follow-up tester, a model. The fix of 7.179 exposed it.
- **Symptom.** Both holders of a 32 MB model slowed from 2 MB/s to 150 kB/s near the end of a pull. It had not ended 150 s
  later. Before that fix it ended in 57 s.
- **Cause.** The coordinator left the slow holder, and discarded the next one's bytes up to its position. The client
  received nothing meanwhile, and its timeout is 120 s.
- **Fix.** `get_blob` has an `offset`. A holder of an earlier release refuses it, and is then read from the start.
- **Test.** `test_pull_that_changes_holders_receives_no_chunk_twice` and `test_holder_sends_a_blob_from_an_offset`.
  The real pull ended in 30 s. One of 3 MB, with both holders slow throughout, took 26 s.
- **Follow-up.** A new tester, a model, read a real blob at four offsets from nodes of this code and of both releases. The bytes were right.
