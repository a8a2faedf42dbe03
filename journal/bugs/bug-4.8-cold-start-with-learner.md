# 4.8: four of five coordinators did not restart beside a learner

- **Found by** the history tester, a model.
- **Showed** as endless attempts when the outage came during a rejoin.
- **Cause.** A learner with a high log was put into every group of three, which left two of four voters.
- **Fix.** Groups are majorities of the voters that the logs name: see [1.16](bug-1.16-cold-start-during-growth.md).
- **Test.** `test_cold_start_enumeration.py`, at every step of a rejoin.
- **Cost.** None beyond that of 1.16.
