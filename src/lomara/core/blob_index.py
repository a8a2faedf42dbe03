"""The blobs by the location of their copies, so that counting them needs no scan."""

from collections import defaultdict
from collections.abc import Iterable
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from lomara.core.state import StoredBlob


class CopyGroup:
    """The blobs with equal `copies` keys and equal former_holders."""

    def __init__(self, blob: "StoredBlob") -> None:
        self.nodes = frozenset(blob.copies)
        self.former_holders = frozenset(blob.former_holders)
        self.blobs: dict[str, StoredBlob] = {}  # By ID, in the order of their insertion.
        self.byte_count = 0


def _get_group_key(blob: "StoredBlob") -> tuple[tuple[str, ...], tuple[str, ...]]:
    return tuple(sorted(blob.copies)), blob.former_holders


class BlobIndex:
    """Derived from ClusterState.blobs, and never stored. Only core/blobs.py updates it.

    Its order differs between replicas, so no state transition may read it.
    """

    def __init__(self, blobs: Iterable["StoredBlob"]) -> None:
        self._groups: dict[tuple[tuple[str, ...], tuple[str, ...]], CopyGroup] = {}
        self.digests: defaultdict[str, dict[str, str]] = defaultdict(dict)  # By node, then blob ID.
        # By node: a set that the leader registers, to receive the IDs of the node's new copies.
        self.new_copy_ids: dict[str, set[str]] = {}
        batches = defaultdict(list)  # This is faster than add_blob for each.
        for blob in blobs:
            batches[(*blob.copies, blob.former_holders)].append(blob)
        for batch in batches.values():
            group = self._groups.setdefault(_get_group_key(batch[0]), CopyGroup(batch[0]))
            group.blobs.update({blob.id: blob for blob in batch})
            group.byte_count += sum([blob.size for blob in batch])
            digests = {blob.id: blob.digest for blob in batch}
            for node in group.nodes:
                self.digests[node].update(digests)

    def list_groups(self) -> list[CopyGroup]:
        """Their number depends on the number of nodes, and none is empty."""
        return list(self._groups.values())

    def get_group(self, blob: "StoredBlob") -> CopyGroup:
        return self._groups[_get_group_key(blob)]

    def add_blob(self, blob: "StoredBlob") -> None:
        if (group := self._groups.get(key := _get_group_key(blob))) is None:
            group = self._groups[key] = CopyGroup(blob)
        group.blobs[blob.id] = blob
        group.byte_count += blob.size
        for node in blob.copies:
            self.digests[node][blob.id] = blob.digest
            if node in self.new_copy_ids:
                self.new_copy_ids[node].add(blob.id)

    def remove_blob(self, blob: "StoredBlob") -> None:
        """Call before any change of the blob's copies or former_holders."""
        group = self._groups[key := _get_group_key(blob)]
        del group.blobs[blob.id]
        group.byte_count -= blob.size
        if not group.blobs:
            del self._groups[key]
        for node in blob.copies:
            del self.digests[node][blob.id]
            if node in self.new_copy_ids:
                self.new_copy_ids[node].discard(blob.id)
