# 12.5: A gateway set the norms of another site's boxes

- **Found by** the blobs tester, a model.
- **Symptom.** One report raised the limit, and an update of norm 8 × 10⁹ was published.
- **Cause.** `_filter_report` checked the site of every lease ID except those in `comparable_leases`.
- **Fix.** It checks those too.
- **Tests.** `leadership/test_gateway_reports.py`, which failed before. It also fails for any field of a report that names leases and has no case.
- **Cost.** None.
