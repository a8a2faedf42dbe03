# 16.76 Sites that enrol later exceed the limit on stored arrays

Open.

- **Found by:** the tester at the limits, a model, as a lead. The status developer, a model, confirmed it in a test, not on real processes.
- **Symptom:** With one enrolled site, a task with 4,096 values and 1,000 retained versions is accepted. With 40 sites it can then store 164 million values, against a limit of 4.2 million.
- **Cause:** `check_stored_arrays` runs only at a submission or a change, and counts the sites of that moment.
- **Designs, all rejected on paper:**
  - Counting `evaluation_box_count` sites is a true bound. But it refuses a cohort of 3,000 boxes at 40 sites, which the documents permit.
  - Refusing a site's enrolment lets one tenant block a hospital.
  - Folding old versions' sums into one keeps the totals, but loses the results by site, which are promised for as long as the model.
- **What would fix it:** moving the arrays of decided versions into blobs, as the archives of version records are. That needs a new command and blob format.
- **Test:** `api/test_stored_arrays.py`, a strict xfail.
