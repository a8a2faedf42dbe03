# 16.53 The link budget yields to another program (open)

- **Found by:** the network tester, a model.
- **Symptom:** With another program's Cubic flow into each node, receipts fell from 184 to 109, and from 41 to 1 if boxes abandon a transfer after 5 s. Each is one run: see [the tests](../narrow-links.md#independent-tests).
- **Cause:** The budget lowers its rate while the link's queue is long, whoever fills it. A flow that reacts only to loss takes what it gives up.
- **A failed fix:** A least rate that does not decay gave 84 receipts.
- **Not built:** Releasing the limit when a drain does not shorten the queue.
- **Why the budget stays:** Without it, a saturated link costs the quorum (K18), which needs no other program.
- **Test:** `transport/test_link_budget.py::test_transfers_keep_a_part_of_a_link_that_another_program_fills` is a strict xfail.
