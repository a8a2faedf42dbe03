"""When an open round's sums are replaced with their dense total. See journal/sums-by-bytes.md.

That costs one more copy of the dense size. It bounds the state, the disk, and the work that the
successor of a lost worker repeats.
"""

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
# A successor decodes packed sums at this rate. It may need this many real seconds after the round
# is due, and this fraction of the time before.
DECODE_BYTES_PER_SECOND = 100e6
MAX_LATE_DECODE_SECONDS = 3.0
DECODE_TIME_FRACTION = 0.5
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
    max_bytes = _compute_packed_limit(state, job)

    def measure_usage(sums: list[SumInput]) -> float:
        sizes = [item.blob.size for item in _list_packed_sums(sums, dense_size)]
        return (len(sums) - len(sizes)) / max_count + sum(sizes) / max_bytes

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


def _compute_packed_limit(state: ClusterState, job: Job) -> float:
    """Return the bytes of one worker's packed sums. It falls as the round's due time approaches."""
    dense_size = job.download_bytes
    min_bytes = max(dense_size, MAX_LATE_DECODE_SECONDS * DECODE_BYTES_PER_SECOND)
    max_bytes = max(min_bytes, MIN_COMPACTION_SUM_COUNT * dense_size)
    seconds = state.clock.to_real_seconds(get_end_time(job) - state.time)
    if job.spec.target_updates or seconds <= 0:  # The round can be sealed at any time.
        return min_bytes
    seconds -= dense_size / STORE_BYTES_PER_SECOND
    if seconds < 0:  # The seal would cancel the compaction.
        return max_bytes
    return min(max_bytes, min_bytes + DECODE_TIME_FRACTION * seconds * DECODE_BYTES_PER_SECOND)
