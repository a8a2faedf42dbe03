# K38 Server memory grows (open)

- **Found by:** the developers of an earlier round, models, in [an hour without restarts](soak.md).
- **Reproduction:** one more such hour at `57e8bee`, on a busy machine, kept every promise with a worst share of 0.928. From minute 15 to 45, the coordinators grew by 13 to 19 MB, without slowing. No worker or gateway grew by over 4 MB.
- **Cause:** not established. Each task's last 1,000 version records take up to 100 minutes to fill, so an hour cannot tell that from a leak. The earlier run's coordinators grew by 6 to 14 MB in the same interval.
- **Fix and test:** none. Next, run for three hours, or with rounds of 1 s.
