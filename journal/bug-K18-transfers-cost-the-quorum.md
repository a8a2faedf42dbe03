# K18 Transfers on a coordinator's link cost the quorum

Open. Recorded by the developers, who are models.

In the default layout etcd shares a link with the transfers, and a queue of 0.4 s starts an election. See faults.md and scale.md.

No fix has been attempted, and it has no test yet.
