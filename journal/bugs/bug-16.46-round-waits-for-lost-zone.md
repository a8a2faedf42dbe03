# 16.46 A round waited while an outdated addition asked every worker of a lost zone

- **Found by:** the time tables of `consortium` on nine machines, by a model.
- **Symptom:** After a zone's loss, three `AddSums` waited 38 to 74 s for a peer, and two rounds waited behind them until the leader moved them. The lag was 77 s.
- **Cause:** An addition loads only its own node's sums, so it waits for a peer only if one is missing, as after a compaction. The fetch then tried every worker of the directory that it had read at its start,
  in turn. Six lost workers at 6.25 s each are 38 s. The round's later additions queued behind it, although they could not use its result. The traces are gone, so this is a reconstruction:
  `benchmarks/publication.py --nodes 6 --workers 3 --model-mb 200 100 --fault zone` gave 39 and 44 s for the partial sums.
- **Fix:** An addition waits only for earlier ones whose sums it includes. A fetch or a store makes no further attempt on a worker that has left the directory.
- **The other waits of a round:** `AddSums`, a range, a relay and a copy each fail after one peer timeout without progress, of 2 to 5 s. One failed `AddSums` excludes its whole node.
  A round that is sealed before the lost zone's sessions end therefore still waits for one timeout, or for two if its subtotals were complete.
- **Tests:** `test_total_does_not_wait_for_an_addition_of_a_compacted_sum` and `test_fetch_asks_no_worker_whose_session_has_ended_meanwhile`, which both failed first.
- **Cost:** An outdated addition keeps its buffer until it ends, beside that of its successor.
