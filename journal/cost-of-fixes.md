# What the correctness fixes cost

docs/performance.md, under "Server cost", compares 92ef98a with f9b15c5 in three alternating runs on 32 cores, and with
775db5c for the pause. The medians are 12% fewer small updates and 14% more CPU for each, but the ranges overlap: the
release's own runs differ by 31%. Earlier comparisons gave 18% fewer at ad1a106 and 8% fewer at 65ccee4, so the cost is
probably real. No profile was taken, so its cause is unknown.

400 logs that 92ef98a wrote (`tests/compatibility/release-92ef98a/record_logs.py`, seeds 0 to 399) replay to the same
states. The test suite keeps 25 of them.
