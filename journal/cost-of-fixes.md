# What the correctness fixes cost

docs/performance.md, under "Server cost", compares 92ef98a with ad1a106 in three alternating runs on 32 cores.
The host made the sandbox wait for 9 to 16 CPU-seconds in one run of the release and two of the fixes, so the medians
overstate the cost. The one pair without such waits gave 1,942 against 1,736 small updates a second, and 105 against 115
large ones. No profile was taken, so the cause is unknown. Later fixes were not measured.

400 logs that 92ef98a wrote (`tests/compatibility/release-92ef98a/record_logs.py`, seeds 0 to 399) replay to the same
states. The test suite keeps 25 of them.
