# Versions and rolling upgrades

Four releases were all `0.1.0`, so pip kept the old code, and each upgrade stopped the whole cluster.

## The version

| Option | Why not, or why |
| --- | --- |
| From git tags | An archive without history has none, and an editable installation keeps the version of its last build. |
| A constant alone | Forgetting to raise it is how the four releases came about. |
| A constant and a digest of the source | Chosen. Each process reads the package once at its start. PyPI refuses a local version, so a release there would build with the constant alone. |

A box sends it in a header of its upgrade request. A field in its Hello would have been refused by every earlier worker, which
forbids unknown fields. A pattern admits only digits and the digest, because no free text may leave a site.

## The cluster version

It is the number in the header of each batch and snapshot, so the batch that raises it is already the first that an earlier
release cannot apply. That release used to report such a batch as corruption, and would have had its etcd member replaced. It now
exits with the reason if the batch's checksum is intact.

The leader uses live reports, not remembered ones: a stopped node may come back with any release. An offline gateway therefore
blocks a raise until it returns or is revoked. The alternative cuts off a hospital that has not upgraded.

## Cluster version 5

Replicas replay commands, so a fix in `core/` changes stored history.

| Option | Why not, or why |
| --- | --- |
| A second frozen copy of `core/` | It would stop the whole cluster for the upgrade, as formats 1 to 3 do, and add over 11,000 lines. |
| Fixes in the leader alone | Used wherever existing commands suffice, since they work at once. |
| Named predicates in `core/compatibility.py` | Chosen for the rest. Their other branches can be deleted together. |

A log without a snapshot may be 0.5.0's, so every replay starts at version 4, and the first leader of an empty root logs the raise.
A new cell takes the root's version, which keeps a cell that is added during an upgrade readable.

A worker signs the encoding of a sum's updates, and the leader encodes them again to check that. A trailing field in `Update` would
therefore make a leader of 0.5.0 refuse every gateway's sum. `MemberWeight` gained one only because it omits its default.

`tests/compatibility/test_format_4_logs.py` replays 0.5.0's logs, and has 0.5.0 replay today's. `test_format_4_upgrade.py` rolls real
nodes forward, back and forward again. `test_rolling_upgrade.py` rolls to a copy of the package in which only the constant is higher.
