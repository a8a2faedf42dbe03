# 7.18 A bundle's download ignored `downlink_mbps`

- **Found by:** the clients and connectors tester, a model.
- **Symptom:** A box with 8 Mbps fetched 20 MB in about a second.
- **Cause:** `Connector.download` had no pacer.
- **Fix:** It shares the box's downlink with the models.
- **Test:** `tests/agent/test_connector.py`: `test_download_stays_within_the_downlink`.
- **Cost:** A bundle's first lease takes longer, and may expire; the download continues.
- **Without the fix:** The test fails: the download takes 0.006 s, and it requires 0.4 s.
