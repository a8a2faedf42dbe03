# 16.53 The link budget yields to another program

- **Found by:** the network tester, a model.
- **Symptom:** With another program's Cubic flow into each node, receipts fell from 184 to 109, and from 41 to 1 if boxes abandon a transfer after 5 s. Each is one run: see [the tests](../narrow-links.md#independent-tests).
- **Cause:** The budget lowers its rate while the link's queue is long, whoever fills it. A flow that reacts only to loss takes what it gives up.
- **Fix,** by the links developer, a model: a process [suspends its limit](../narrow-links.md#another-programs-queue) if yielding has not shortened the queue.
- **Test:** `transport/test_link_budget.py::test_transfers_keep_a_part_of_a_link_that_another_program_fills`, and the two after it. They replace a strict xfail with one constant sample by a modelled link, on which the limit also resumes.
- **Cost:** After the other program ends, the node's own transfers can keep the queue long for up to 42 s, or until the leader has been silent for 2 s. While the limit is suspended, publications have no priority.
  On a link of about 10 Mbit/s, a process can take a sibling's many connections for another program.
