# K35 An acknowledged lease was answered `not_found`

Fixed. Recorded by the developers, and reproduced by the replay tester; all are models.

**How it showed.** After 65 revocations on its box, a published update's lease got a `rejection`, which means "in no round".
So did a lease that stayed open during those revocations, and one whose box's record was removed.

**Cause.** A box's record listed only its last 64 rejections, and everything older counted as rejected.

**Fix.** `core/boxes/receipts.py` archives the last 16 runs of acknowledged leases that leave the record, by box name. Failures
alone displace none. Bounded state cannot tell every sequence of answers apart, so an older lease gets `no_answer` with
`is_forgotten`, or an error on a bulk connection. Neither decides anything. The answers that format 2 dropped are
forgotten likewise.

**Tests.** `tests/core/test_receipts.py`, which fails without the fix, and `test_forgotten_receipt_becomes_no_rejection` in
`tests/aggregator/test_box_protocol.py`. The latter caught the first attempt, in which a worker rebuilt the answer without
the flag when the base model was deleted.

**Cost.** Up to 16 pairs of integers for each box name. A released agent ignores `is_forgotten` and repeats its `resolve`
every 2 s while it continues to train. A released worker or gateway passes a forgotten answer on as a rejection.

**Two gaps in that fix.** An archive had one forgotten sequence, which a later history overwrote, so an earlier history's
forgotten receipts became rejections. It now has one for each history. The leases of a box that format 2 had removed also
got rejections, and are now forgotten. `test_later_history_turns_no_forgotten_receipt_into_a_rejection` and the test after
it failed first. The independent checker excused a `not_found` rejection after 64 failures, and as the only answer to a
published update. It now reports both, and its boxes understand `is_forgotten`.
