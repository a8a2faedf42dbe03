"""When an open round's sums are replaced with their dense total. See journal/sums-by-bytes.md.

That costs one more copy of the dense size. It bounds the state, the disk, and the work that the
successor of a lost worker repeats.
"""

import math
from collections.abc import Collection, Sequence

from lomara.aggregation.packed_sums import MAX_PACKED_FRACTION, MIN_DENSE_BYTES
from lomara.core.rounds.sealing import get_end_time
from lomara.core.state import ClusterState, Job, Worker
from lomara.protocol.link import RoundInputs, SumInput
from lomara.protocol.placement import assign_sums

# Of one worker's dense sums. The counts are multiples of the dense size for packed sums too.
COMPACTION_BYTES = 2 * 10**9
MIN_COMPACTION_SUM_COUNT = 8
MAX_COMPACTION_SUM_COUNT = 64
MAX_PACKED_SUM_COUNT = 512  # Of a round. Every AccumulateSums lists them.
MIN_PACKED_BYTES = 300 * 10**6  # One worker may keep these, however small the model.
# An update in a packed sum costs its own size at the first rate, and the dense size at the second.
DECODE_BYTES_PER_SECOND = 400e6
ADD_BYTES_PER_SECOND = 10e9
# A successor may need this many real seconds for those updates after the round is due, and this
# fraction of the time before, in which it also adds new ones.
MAX_LATE_DECODE_SECONDS = 3.0
DECODE_TIME_FRACTION = 1 / 3
STORE_BYTES_PER_SECOND = 50e6  # Of a compaction, on a busy link.
# Above this multiple of the dense size, packed sums that lack a copy are compacted, not repaired.
MAX_REPAIR_FACTOR = 2


def is_compaction_due(
    state: ClusterState, job: Job, inputs: RoundInputs, reducer: str, workers: Collection[Worker]
) -> bool:
    """`workers` are the responsive and healthy ones of the cluster's own nodes."""
    dense_size = job.download_bytes
    max_count = max(MIN_COMPACTION_SUM_COUNT, COMPACTION_BYTES // dense_size)
    max_count = min(max_count, MAX_COMPACTION_SUM_COUNT)
    packed_sums = _list_packed_sums(inputs.sums, dense_size)
    if len(inputs.sums) < (2 if packed_sums else max_count):
        return False
    if len(packed_sums) >= MAX_PACKED_SUM_COUNT:
        return True
    if _count_repair_bytes(state, packed_sums, workers) > MAX_REPAIR_FACTOR * dense_size:
        return True
    max_bytes = max(MIN_PACKED_BYTES, MIN_COMPACTION_SUM_COUNT * dense_size)
    max_seconds = _compute_max_decode_seconds(state, job)
    update_counts = {item.blob_id: item.update_count for item in job.open_round.sums}

    def measure_usage(sums: list[SumInput]) -> float:
        blobs = [item.blob for item in _list_packed_sums(sums, dense_size)]
        size, update_count = sum(x.size for x in blobs), sum(update_counts[x.id] for x in blobs)
        seconds = size / DECODE_BYTES_PER_SECOND + update_count * dense_size / ADD_BYTES_PER_SECOND
        # A total that is larger than its packed sums would only add to the disk and the copies.
        packed_usage = max(size / max_bytes, min(seconds / max_seconds, size / dense_size))
        return (len(sums) - len(blobs)) / max_count + packed_usage

    assigned = assign_sums(inputs, reducer, state.list_node_workers())
    return max(map(measure_usage, assigned.values())) >= 1


def _list_packed_sums(sums: Sequence[SumInput], dense_size: int) -> list[SumInput]:
    """A blob is opaque to the leader, so its size decides."""
    if dense_size < MIN_DENSE_BYTES:
        return []
    return [item for item in sums if item.blob.size <= MAX_PACKED_FRACTION * dense_size]


def _count_repair_bytes(
    state: ClusterState, sums: Sequence[SumInput], workers: Collection[Worker]
) -> int:
    nodes = {worker.info.node for worker in workers}
    if len(nodes) < state.copy_count:
        return 0
    blobs = (item.blob for item in sums)
    return sum(x.size for x in blobs if len(nodes.intersection(x.nodes)) < state.copy_count)


def _compute_max_decode_seconds(state: ClusterState, job: Job) -> float:
    """Return the work that one worker's packed sums may be. It falls until the round is due."""
    store_seconds = job.download_bytes / STORE_BYTES_PER_SECOND
    seconds = state.clock.to_real_seconds(get_end_time(job) - state.time)
    if job.spec.target_updates or seconds <= 0:  # The round can be sealed at any time.
        return MAX_LATE_DECODE_SECONDS
    if seconds < store_seconds:  # The seal would cancel the compaction.
        return math.inf
    return MAX_LATE_DECODE_SECONDS + DECODE_TIME_FRACTION * (seconds - store_seconds)
