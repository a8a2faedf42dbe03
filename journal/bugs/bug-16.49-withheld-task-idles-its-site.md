# 16.49 A task that waits for a gateway's spool idles its site's boxes

Found by the rounds tester, a model. The fix of [K19](bug-K19-gateway-congestion.md) introduced it, and no release has it.

- **Symptom.** Six boxes had a gateway whose spool held one update of 6 MB. A second task, with updates of 4 kB, was entitled to three boxes. It trained on 2.1 and 1.7 in two runs, and three boxes were idle.
  It had 3.0 with a larger spool, and 3.0 before that fix.
- **Cause.** The withheld task lagged, so the scheduler offered it each free box first. The leader refused that grant and went on to the next box.
- **Fix.** The scheduler decides that box once more, for the jobs whose updates on all of the site's boxes would take no more spool than the withheld job holds there. The small task then trained on 4.8 boxes.
  Admitting every update that fits could keep the free space below one large update for ever, so larger jobs still wait their turn.
- **Test.** `test_withheld_job_leaves_its_boxes_only_to_one_that_cannot_take_its_spool` in `leadership/test_gateway_congestion.py`.
- **Cost.** A second decision for each box whose grant is withheld.
