# 16.108 A burst of grants with a large `config` blocked every worker

- **Found by:** the tester of limits, a model, on real nodes with mock boxes.
- **Symptom:** A merged job with 3.4 MB of `config` started on 1,500 boxes. All three workers lost their sessions, and another tenant had no receipt for 15 s.
- **Cause:** A worker encodes and sends the settings for each box, and the credits count only a lease's model and update.
- **Fix:** Grants with over 16 kB of settings share a budget of 32 MB a second in each leader, which also bounds the leader's own encoding of the orders.
- **Rejected:** Encoding once for each order leaves the copy and the cipher for each box, and the leader's cost.
- **Test:** `leadership/test_grant_budget.py`.
- **Real run:** No session ended. The other tenant got 147 of 169 expected receipts on overloaded cores, with a longest gap of 5 s.
- **Cost:** A job with 3.4 MB of settings gets about 9 leases a second in each cell, and one with 240 kB 130.
