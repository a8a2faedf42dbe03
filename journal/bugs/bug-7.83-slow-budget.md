# 7.83: a very large noise_multiplier delayed its submission

- **Found by** a tester, a model, as a lead.
- **Symptom.** With `noise_multiplier = 1e9` the budget took over 10 s.
- **Cause.** OpenDP takes ten times as long for an epsilon of 0, and was called 478 times.
- **Fix.** A bisection finds the last version with an epsilon of 0. The budget takes 1 s.
- **Tests.** `api/test_accountant.py`.
- **Cost.** None.
