# K34 A coordinator that is not yet upgraded can exit

Open. Recorded by the developers, who are models.

It cannot read log format 3, so it exits once an upgraded coordinator leads or saves a snapshot. Rolling upgrades from 92ef98a under load lost nothing.

No fix has been attempted, and it has no test yet.
