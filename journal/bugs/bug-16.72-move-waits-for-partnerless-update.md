# 16.72 `cell move` of a site with `min_sum_size` stopped the site for minutes

- **Found by:** the operator's tester, a model, on real processes.
- **Symptom:** Tasks that needed the site were still stalled after 300 s, and the status blamed its hours.
- **Cause:** The move waited for a held update, and leased no box that could be its partner. The gateway drops such an update 600 s past its deadline. The status had no cause for a move.
- **Fix:** Once no lease runs there, the source revokes the held updates that are too few for a sum, and any other unreserved one a round after its deadline. A reserved sum may have left the site, so it is still awaited. The status has the cause `moving`.
- **Tests:** `cells/test_pooled_move.py`.
- **Cost:** Those updates, which have no receipt, are trained again. It waits for cluster version 5.
