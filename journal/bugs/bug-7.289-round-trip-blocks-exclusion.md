# 7.289: a node's long round trip prevented the exclusion of a slow disk

Fixed. No release has it: it came with the fix of 7.234.

- **Found by** the tester of that fix, a model, on real processes.
- **Symptom.** One of three aggregators had a round trip of 1.6 s. When another's disk stalled, both got work, until the disk
  counted as failed after 16 s. A disk that is only slow would have kept its work.
- **Cause.** The distant node counted toward the f slow nodes that may be excluded.
- **Fix.** Beyond that limit, round trips are ignored, as before 7.234. The stalled node was then excluded after 6 s. The
  task was no faster (5 versions in 40 s, against 6), because every copy needs the distant node.
- **Test.** `test_round_leaves_a_stalled_disk_although_another_node_has_a_long_round_trip`, which failed first.
- **Follow-up.** A new tester, a model, used real processes, in one run. A round trip of 1.7 s excluded its node after 7 s. That node got work again 9 s after
  another's disk stalled, and was excluded again when the disk recovered. The task published in every phase. One node at 1 s, or all at 1.7 s, excluded none.
