# K38 Server memory grows (open)

- **Found by:** the developers of an earlier round, models, in [an hour without restarts](../soak.md).
- **Reproduction:** one more such hour at `57e8bee`, on a busy machine, kept every promise with a worst share of 0.928. From minute 15 to 45, the coordinators grew by 13 to 19 MB, without slowing. No worker or gateway grew by over 4 MB.
- **Cause:** not established. Each task's last 1,000 version records take up to 100 minutes to fill, so an hour cannot tell that from a leak. The earlier run's coordinators grew by 6 to 14 MB in the same interval.
- **Faster rounds:** the lead, a model, ran 95 minutes at `7787110` with 20 boxes, rounds of 1.5 s and no gateways: about 219,000 updates and 18,700 versions. The coordinators went from 104 to 108 MB up to 132 to 138 MB, about 1 MB of it in the last 40 minutes. Workers grew by 3 to 5 MB, and etcd was flat. That fits the version records. The run's verdict on the promises was lost with its machine.
- **Fix and test:** none. A leak of about 1 MB an hour is not excluded.
