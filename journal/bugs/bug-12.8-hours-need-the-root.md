# 12.8: a cell leased outside a site's hours without the root

- **Found by** the cells tester, a model.
- **Symptom.** With the root suspended, a cell granted 15 s after the end of a site's hours.
- **Cause.** Only the root compared the hours with the clock.
- **Fix.** Each cell's leader does so for its own sites, with the existing command. It also checks before its next plan whenever the root has sent rules or a site, which may be outdated on arrival.
- **Tests.** `test_hours.py::test_leader_of_another_cell_keeps_the_hours_of_its_own_sites` and the test after it.
- **Cost.** One more command in the site's cell at each boundary.
