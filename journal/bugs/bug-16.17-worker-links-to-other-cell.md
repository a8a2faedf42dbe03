# 16.17: Workers linked to another cell's leader, which deleted acknowledged updates

- **Found by** the record tester, a model.
- **Symptom.** Two aggregators were paused while a coordinator went from 1 to 7 workers. Their workers of cell 2 then reached cell 1's leader, which deleted both copies of pending sums as orphans.
- **Cause.** A cell's ports follow from the worker count, and nothing in a link or a forwarded request named its cell.
- **Fix.** Every link and request from a node to a coordinator names the cell that it means, and a coordinator of another cell refuses it. Both ends need this release.
- **Tests.** `cells/test_addressing.py`, which failed before. The script is a race, so the test gives a worker's link the wrong port directly.
- **Cost.** One header.
