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

No release has a second cluster version yet. The test rolls a cluster to a copy of the package in which only that constant is higher.
