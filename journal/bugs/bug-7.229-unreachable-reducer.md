# 7.229: a reducer that accepted no connection delayed every round

- **Found by** the core tester, a model.
- **Symptom.** A firewall dropped the connections to one of three nodes. Rounds of 1 s of the task that it reduced took 8 to
  9 s: 10 versions in 70 s.
- **Cause.** The other workers add the ranges, and need the reducer's subtotal. The reducer cannot be replaced as a source,
  so it fetched the sums itself only after four timeouts, in each round anew.
- **Fix.** After such a round the reducer adds the ranges itself, which needs only its own connections. That lasts 20 s,
  and twice as long after each recurrence, up to 320 s. The round that tries the others again is still slow.
- **Test.** `test_a_reducer_that_others_cannot_reach_adds_the_next_rounds_ranges`. The real task published 53 versions in
  70 s, two of them after 9 s.
- **Follow-up.** A new tester, a model, only read it, and found nothing.
  Another, on real processes, saw 30 versions in 55 s, two of them after 12 to 13 s.
