# What the correctness fixes cost

`lomara bench ingest` compared 92ef98a with 23e62b6 in three alternating runs on 32 cores, and with
f9b15c5 for updates of 20 MB. The medians are 14% fewer small updates and 19% more CPU for each, and the ranges do not
overlap. Earlier comparisons gave 18% fewer at ad1a106, 8% at 65ccee4 and 12% at f9b15c5. No profile was taken, so the
cause is unknown.

400 logs that 92ef98a wrote (`tests/compatibility/release-92ef98a/record_logs.py`, seeds 0 to 399) replay to the same
states. The test suite keeps 25 of them.
