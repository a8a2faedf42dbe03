# Backups in an S3 store, and storage quotas

A backup was a full copy in a local directory, taken with the operator's key.

## The store

Blobs never change, so one object for each blob, shared by all backups, is incremental without chunking. A manifest, written
last, lists a backup's objects, so a prune needs no snapshot and works on those of any release.

| Option | Why not, or why |
| --- | --- |
| Run restic or rclone on a local backup | It needs a full local copy first, and downloads every blob from the cluster each time. |
| Keys by digest alone | XXH3 is no cryptographic hash, and boxes influence the content. The key also has the blob's ID. |
| A prune that spares young objects | A running backup also relies on old ones, which only the backups being pruned may list. |
| Conditional writes as a mutex | Not every compatible store has them, and releasing one needs the right to delete. |
| Lock objects that each side writes before it lists the other's | Chosen. It needs only consistent listings. A backup also lists all of its objects again before it writes its manifest. |

boto3 would default to Amazon's endpoint and ask the instance's metadata service for credentials. Both are opt-in here.

## The quota

A limit on stored bytes would have to refuse a publication or delete a version, and each breaks a promise. So the quota bounds what
a tenant's specs allow it to keep, and is checked only by requests. Sums and manifests are left out: rounds are compacted, so they
are a few models for each task.
