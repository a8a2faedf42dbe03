# 16.68 With many blobs, the status reported "No quorum" and delayed receipts

- **Found by:** the tester at the limits, a model, on real processes.
- **Symptom:** With 163,000 blobs, 16 concurrent callers mostly got `leader: null`. With 64, another tenant had no receipt for 11 s.
- **Cause:** Each request scanned all blobs several times in one step. A timeout of 2 s or a refusal then counted as a lost quorum, and the fallback repeated the scans.
- **Fix:** The counts come from an [index](../bounded-reads.md). The local replica answers only while the coordinator knows no leader. A slow read is awaited or refused like any other,
  also that of a cell whose leader answers a probe.
- **The same mistake elsewhere:** The inventories, the repairs, the search for unreadable blobs and the check for isolation now use the index.
  The sites' counts, the reserved bytes of `/metrics` and `/v1/quotas`, and the failing boxes take steps.
- **Tests:** `leadership/test_many_blobs.py` counts executed lines, `api/test_slow_status.py` has the answers, and `api/test_large_responses.py` the steps. The deterministic runs compare the index with a rebuilt one.
- **Cost:** The index's memory, and up to 50 ms for a status that follows another. A coordinator that knows a leader but cannot reach its API answers `unavailable` after 8 s, instead of its own replica's counts after 2 s.
