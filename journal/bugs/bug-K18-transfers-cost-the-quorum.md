# K18 Transfers on a coordinator's link cost the quorum

Fixed by [the link budget and a leader that outlasts an election](../narrow-links.md), which also has the cost. Recorded by the developers, who are models.
It broke the promise of progress while messages were delayed, for seconds at a time.
No run lost an update.

In the default layout etcd shares a link with the transfers, and a queue of 0.4 s starts an election. See faults.md and scale.md.

The earlier attempts below had three nodes in network namespaces on one busy machine, four agents and a 20 MB model. Each node's link had 40 Mbit/s and
room for a queue of 1.5 s, inward unless stated. Each cell is one run of 70 s, so only large differences count.

| Attempt | TCP | Longest queue, s | Leader | Versions |
| --- | --- | --- | --- | --- |
| None | Reno | 0.85 | None for 1 s | 2 |
| None | BBR | 0.82 | Changed | 1 |
| Every sender paces a connection whose round trip has grown by 0.1 s | Reno | 0.30 | Kept | 1, after 65 s |
| A worker limits every connection's window, from 256 kB, by the delay of its etcd member's connections | Reno | 0.29 | Kept | 1, after 51 s |
| The same, but only once that delay has passed 0.2 s | Reno | 0.66 | Kept, but a member lost its quorum | 1 |
| | BBR | 0.54 | Kept | 2 |
| | Reno, outward | 0.83 | Changed | 1 |
| An election timeout of 3 s | Reno | 0.87 | Kept, but all members reported no quorum at times | 2 |
| | Reno, outward | 1.54 | Kept | 1 |

None was kept.

- A limit that waits for a queue comes too late, because one burst fills it.
- A limit that is always on kept the quorum, but its first version took 51 or 65 s instead of 37 s, which is a longer delay than the elections caused. It also cannot tell
  a queue of its own from one of other traffic, so by design it would starve transfers on a hospital's busy link. That was not measured.
- A longer timeout would add about 3 s to each failover that loses etcd's leader, and the checks of the quorum would have to be lengthened too.
- With every link stalled for 1.5 s, 20 of 20 stalls ended the term, and in the ten logged ones the leader gave up by itself, at its write timeout of 1.5 s. So pacing and
  etcd's timeout are not enough: that timeout must grow too, and it is also how a leader that is cut off releases its workers. That was not tried.

At full size, the two survivors of a zone's loss lost the quorum again and again, and the fleet's work collapsed: see [full-size.md](../full-size.md).
[With the fix](../full-size-after.md), etcd's leader still stepped down 18 and 3 times in two runs. Commits paused for up to 4.2 and 1.9 s, and the leader stayed. Bug 9.11 has that remainder.

The tests are `faults/test_queued_links.py`, which was a strict xfail, and `transport/test_link_budget.py`.
