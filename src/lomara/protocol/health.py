"""What a worker tells the leader about the progress of its work."""

from lomara.protocol.values import Record


class WorkerHealth(Record):
    failure: str = ""  # Why it cannot take uploads or store blobs.
    slowness: str = ""  # Why it does so too slowly.
    oldest_blob_time: float | None = None  # Cluster time, of the blobs that it has yet to report.
    overdue_sum_sizes: tuple[int, ...] = ()  # In bytes, since it became slow.
    has_unsaved_node_list: bool = False
    is_slow_without_work: bool = False  # A probe that competed with no store was too slow.
    is_stopping: bool = False  # It completes its work, and takes no more.
    # The uploads that are arriving or have no answer. None unless its node is draining.
    upload_count: int | None = None
    disk_problem: str = ""  # Why its node's disk takes no copies. Other nodes may take them.
