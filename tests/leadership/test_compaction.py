"""A round is compacted by the bytes of its sums, and by the work that their loss would repeat."""

from types import SimpleNamespace

import pytest
from support.routed_fleet import create_state

from lomara.core.state import Round, Sum
from lomara.leadership import compaction
from lomara.protocol.link import RoundInputs, SumInput
from lomara.protocol.values import Blob

MODEL_BYTES = 200 * 10**6
UPDATE_BYTES = 1_400_000
ROUND_SECONDS = 300


class OpenRound:
    """Its reducer is node0/0, and the first two of three nodes have every sum."""

    def __init__(self, model_bytes=MODEL_BYTES, target_updates=None):
        self.state, self.sizes = create_state(3), []
        spec = SimpleNamespace(round_seconds=ROUND_SECONDS, target_updates=target_updates)
        self.job = SimpleNamespace(download_bytes=model_bytes, spec=spec, open_round=Round(1, 0.0))
        self.update_bytes = UPDATE_BYTES
        self.workers = list(self.state.workers.values())

    def is_compaction_due(self):
        blobs = [Blob(str(size), "", size, ["node0", "node1"]) for size in self.sizes]
        self.job.open_round.sums = [
            Sum(blob.id, 0, 0, 1.0, [], max(1, blob.size // self.update_bytes)) for blob in blobs
        ]
        sums = [SumInput(blob, index, index + 1, 1.0, []) for index, blob in enumerate(blobs)]
        inputs = RoundInputs("job", 1, [], blobs[0], sums)
        return compaction.is_compaction_due(self.state, self.job, inputs, "node0/0", self.workers)

    def count_sums_until_compaction(self, size):
        while not (self.sizes and self.is_compaction_due()):
            self.sizes.append(size)
        return len(self.sizes)


@pytest.mark.parametrize(
    ("model_bytes", "sum_bytes", "expected_count"),
    [
        (MODEL_BYTES, MODEL_BYTES - 100, 10),
        (10**9, 10**9, 8),
        (10**7, 10**7, 64),
        (10**5, 10**3, 64),
        (MODEL_BYTES, 10**7, 160),
        (MODEL_BYTES, 10**3, compaction.MAX_PACKED_SUM_COUNT),
    ],
)
def test_compaction_bounds_the_bytes_and_the_number_of_sums(model_bytes, sum_bytes, expected_count):
    assert OpenRound(model_bytes).count_sums_until_compaction(sum_bytes) == expected_count


@pytest.mark.parametrize(("update_bytes", "expected_count"), [(10**7, 67), (10**5, 20)])
def test_round_with_a_target_keeps_what_a_successor_decodes_in_time_or_one_dense_size(
    update_bytes, expected_count
):
    open_round = OpenRound(target_updates=100)
    open_round.update_bytes = update_bytes

    assert open_round.count_sums_until_compaction(10**7) == expected_count


def test_steady_round_copies_few_bytes_and_leaves_a_successor_little_work_after_its_due_time():
    open_round, compaction_count, late_seconds = OpenRound(), 0, []
    for step in range(3 * ROUND_SECONDS):  # 30 MB/s, as the consortium's largest task.
        open_round.state.time = step / 3
        open_round.sizes.append(10**7)
        if open_round.is_compaction_due():
            open_round.sizes, compaction_count = [MODEL_BYTES], compaction_count + 1
        # A successor adds the stored sums and those still to come, at 20 ms an update.
        sum_count = len(open_round.sizes) - 1 + 3 * ROUND_SECONDS - step
        late_seconds.append(step / 3 + sum_count * 7 * 0.02 - ROUND_SECONDS)

    assert compaction_count * MODEL_BYTES < 0.2 * 3 * ROUND_SECONDS * 10**7
    assert max(late_seconds) < 5


@pytest.mark.parametrize(
    ("sum_count", "live_indexes", "is_due"),
    [(50, (0, 1, 2), False), (50, (0, 2), True), (30, (0, 2), False), (50, (0,), False)],
)
def test_sums_that_lack_a_copy_are_compacted_if_that_is_less_than_their_repair(
    sum_count, live_indexes, is_due
):
    open_round = OpenRound()
    open_round.sizes = [10**7] * sum_count
    open_round.workers = [open_round.workers[index] for index in live_indexes]

    assert open_round.is_compaction_due() == is_due
