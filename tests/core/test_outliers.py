"""Which updates lose their weight, on the state machine alone."""

import random

import pytest
from core.test_state_machine import Scenario

from lomara.core import commands
from lomara.core.outliers import partition_updates
from lomara.protocol import link
from lomara.protocol.box import Release


class OutlierScenario(Scenario):
    def __init__(self, box_count=3, **keys):
        super().__init__()
        self.boxes = [*"abc", *(f"box{index}" for index in range(3, box_count))][:box_count]
        for connection, box in enumerate(self.boxes[3:], start=2):
            self.join(box, connection=connection)
        self.submit(**keys)

    def upload_norms(self, leases, norms):
        """Upload through one worker at one time, as far as the updates may share a sum."""
        job = self.get_job()
        updates = [link.Update(x, 10, 10, norm, {}) for x, norm in zip(leases, norms, strict=True)]
        for group in partition_updates(updates):
            lease = self.state.boxes[group[0].lease.partition(":")[0]].leases[group[0].lease]
            for update in group:
                self.report(link.BoxSent(Release(update.lease, "uploaded")))
            origin = link.SumOrigin(lease.model_id, job.task_ids)
            self.report(link.SumStored(self.create_blob(), group, origin))

    def run_round(self, norms, batch_size=1):
        """Return the indices of the outliers."""
        leases = [self.grant(box) for box in self.boxes]
        for start in range(0, len(leases), batch_size):
            self.upload_norms(leases[start:][:batch_size], norms[start:][:batch_size])
        self.advance(60)
        entries = self.get_job().sealed_round.entries
        self.report(self.create_aggregation_report())
        return sorted(leases.index(entry.lease) for entry in entries if entry.is_outlier)


@pytest.mark.parametrize("batch_size", [1, 3])
@pytest.mark.parametrize(
    ("rounds", "expected"),
    [
        ([[1], [1e9], [1e-9], [1e9]], []),
        ([[1, 1e-12], [1, 1e-12], [2, 1e-12]], []),
        ([[1, 1, 0], [1, 1, 1e-12], [1, 1, 0]], []),
        ([[0, 0, 5], [0, 0, 5]], []),
        ([[1e-9] * 3, [1e-9, 1e-9, 0.4]], []),
        ([[1] * 3, [1e6] * 3, [1] * 3], []),
        ([[1, 1], [1, 1e4]], [1]),
        ([[1e9, 1, 1]], [0]),
        ([[1, 1, 1e3]] * 5, [2]),
    ],
    ids=[
        "only_box",
        "tiny_sets_no_bound",
        "tiny_among_three",
        "idle_boxes",
        "converged_boxes",
        "jump_and_decay",
        "two_boxes",
        "first_to_arrive",
        "persistent",
    ],
)
def test_outliers_of_the_last_round(rounds, expected, batch_size):
    scenario = OutlierScenario(len(rounds[0]))
    *earlier, last = (scenario.run_round(norms, batch_size) for norms in rounds)

    assert last == expected
    assert all(outliers in ([], expected) for outliers in earlier)


@pytest.mark.parametrize("seed", range(5))
def test_large_round_tolerates_two_faulty_boxes_at_any_scale(seed):
    generator, scenario = random.Random(seed), OutlierScenario(40)
    for scale in (1, 1e3, 1e6):
        norms = [scale * generator.lognormvariate(0, 0.5) for _ in range(40)]
        faulty = sorted(generator.sample(range(40), 2))
        for index in faulty:
            norms[index] *= 1e3

        assert scenario.run_round(norms, generator.randint(1, 10)) == faulty


def test_explicit_max_update_norm_replaces_the_comparison():
    assert OutlierScenario(max_update_norm=1e9).run_round([1, 1, 1e6]) == []


def test_round_waits_for_a_witness_until_a_timeout():
    scenario = OutlierScenario(target_updates=1)
    lease, _ = scenario.grant("a"), scenario.grant("b")
    scenario.upload_norms([lease], [1e6])
    scenario.advance(179)
    assert scenario.get_job().sealed_round is None

    scenario.advance(1)
    sealed = scenario.get_job().sealed_round
    assert sealed.entries[0].weight * 1e6 / sealed.total_weight < 1e-3


def test_deletion_releases_a_held_sum():
    scenario = OutlierScenario(min_updates=2)
    scenario.upload_norms([scenario.grant("a")], [1.0])
    for action in ("cancel", "delete"):
        scenario.apply(commands.ChangeTask("task", action))

    assert not scenario.state.blobs
