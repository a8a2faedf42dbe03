"""Which updates lose their weight, on the state machine alone."""

import random

import pytest
from core.test_state_machine import FAMILY, Scenario
from msgspec.structs import replace

from lomara.aggregator.commit import SumCommitter
from lomara.core import commands
from lomara.core.bounds import compute_integer_limits
from lomara.core.leases import find_lease
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link
from lomara.protocol.box import Release
from lomara.protocol.values import IntegerChanges


class OutlierScenario(Scenario):
    def __init__(self, box_count=3, **keys):
        super().__init__()
        self.boxes = [*"abc", *(f"box{index}" for index in range(3, box_count))][:box_count]
        for connection, box in enumerate(self.boxes[3:], start=2):
            self.join(box, connection=connection)
        self.submit(**keys)

    def upload_updates(self, updates, committer=None, prepare_updates=list):
        """Upload through one worker at one time, and return the verdicts."""
        committer, verdicts = committer or SumCommitter(), []
        for update in updates:
            self.report(link.BoxSent(Release(update.lease, "uploaded")))
            committer.add_update(find_lease(self.state, update.lease).model_id, update, 0.0)
        for model_id in committer.list_keys():
            while batches := committer.take_batches(model_id, 0.0):
                for batch in batches:
                    origin = link.SumOrigin(model_id, self.get_job().task_ids)
                    report = link.SumStored(
                        self.create_blob(), prepare_updates(batch.updates), origin
                    )
                    committer.record_stored(batch, report)
                    verdicts += [x for x in self.report(report) if isinstance(x, link.SumVerdict)]
                    committer.apply_verdict(verdicts[-1], 0.0)
        return verdicts

    def upload_norms(self, leases, sizes):
        """Each size is a norm, or (sample_count, norm), or (sample_count, norm, counter, table)."""
        updates = []
        for lease, size in zip(leases, sizes, strict=True):
            count, norm, *changes = size if isinstance(size, tuple) else (10, size)
            integer_changes = IntegerChanges(*changes) if changes else None
            updates.append(link.Update(lease, count, count, norm, {}, None, integer_changes))
        return self.upload_updates(updates)

    def upload_round(self, sizes, batch_size=1):
        leases = [self.grant(box) for box in self.boxes[: len(sizes)]]
        for start in range(0, len(leases), batch_size):
            self.upload_norms(leases[start:][:batch_size], sizes[start:][:batch_size])
        return leases

    def run_round(self, sizes, batch_size=1):
        """Return the indices of the outliers."""
        leases = self.upload_round(sizes, batch_size)
        self.advance(60)
        if self.get_job().sealed_round is None and len(sizes) < len(self.boxes):
            self.advance(120)  # It waits for the other boxes.
        entries = self.get_job().sealed_round.entries
        self.report(self.create_aggregation_report())
        return sorted(leases.index(entry.lease) for entry in entries if entry.is_outlier)

    def change_spec(self, **patch):
        self.apply(commands.UpdateTask("task", patch, None))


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
    *leases, _ = (scenario.grant(box) for box in "abc")
    scenario.upload_norms(leases, [1e6, 1])
    scenario.advance(179)
    assert scenario.get_job().sealed_round is None

    scenario.advance(1)
    sealed = scenario.get_job().sealed_round
    assert sealed.entries[0].weight * 1e6 / sealed.total_weight < 1e-3


def test_lone_outlier_is_not_published_when_the_other_leases_end():
    scenario = OutlierScenario(target_updates=1)
    lease, other_lease = scenario.grant("a"), scenario.grant("b")
    scenario.upload_norms([lease], [1e6])
    scenario.report(link.BoxSent(Release(other_lease, "failed")))
    scenario.advance(1000)

    assert scenario.get_job().sealed_round is None


def test_deletion_releases_a_held_sum():
    scenario = OutlierScenario(min_updates=2)
    scenario.upload_norms([scenario.grant("a")], [1.0])
    for action in ("cancel", "delete"):
        scenario.apply(commands.ChangeTask("task", action))

    assert not scenario.state.blobs


@pytest.mark.slow
@pytest.mark.parametrize("batch_size", [1, 64])
@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize(
    "sizes",
    [
        [(10, 1.0)] * 99 + [(500, 20.0)],
        [(10, 1.0)] * 9 + [(100_000, 15.0)],
        [(10, 1.0)] * 99 + [(1, 900.0)],
        [(10, 1.0)] * 9 + [(100_000, 90.0)],
        [(10, 0.0), (10, 0.0), (10, 5.0)],
        [(10, 1.0), (100_000, 900.0)],
        [(20, 0.2), (30, 0.3), (90_000, 900.0)],
        [(10, 1.0)] * 8 + [(10, 50.0)] * 2,
        [(100, 1.0)] * 8 + [(100, 40.0), (900, 60.0)],
    ],
)
def test_uneven_updates_keep_their_weights_in_every_round(sizes, direction, batch_size):
    scenario = OutlierScenario(len(sizes))

    assert [scenario.run_round(sizes[::direction], batch_size) for _ in range(3)] == [[]] * 3


@pytest.mark.parametrize("batch_size", [1, 2, 64])
@pytest.mark.parametrize(
    ("sizes", "expected"),
    [
        ([(100, 0.1)] * 6 + [(100_000, 20.0), (100, 5.0), (100, 0.1)], [7]),
        ([(100_000, 20.0), (100, 5.0)] + [(100, 0.1)] * 7, [1]),
        ([0.1] * 6 + [2.5, 70.0, 0.1], [7]),
        ([1e6, 1e6] + [1.0] * 8, [0, 1]),
        ([1.0] * 9 + [50.0], [9]),
        ([1.0] * 99 + [900.0], [99]),
        ([1.0, 1e4, 1.0, 1e9], [1, 3]),
        ([(20, 0.2), (30, 0.3), (90_000, 1e5)], [2]),
        ([(10, 1.0), (10, 1.0), (10**8, 1e6)], [2]),
        ([(10**6, 1.0), (10**6, 1.0), (1, 1e5)], [2]),
    ],
)
def test_each_update_of_a_sum_gets_its_own_verdict(sizes, expected, batch_size):
    scenario = OutlierScenario(len(sizes))

    assert [scenario.run_round(sizes, batch_size) for _ in range(2)] == [expected] * 2


@pytest.mark.parametrize("batch_size", [1, 2])
def test_first_two_boxes_of_a_task_get_their_own_verdicts(batch_size):
    sizes = [(300, 60.0), (100, 200.0)] + [(100, 1.0)] * 8

    assert OutlierScenario(len(sizes)).run_round(sizes, batch_size) == [1]


@pytest.mark.parametrize("norms", [[1, 3], [1, 2, 3, 5, 20]])
def test_sum_of_ordinary_updates_is_not_divided(norms):
    scenario = OutlierScenario(len(norms))
    leases = [scenario.grant(box) for box in scenario.boxes]
    (verdict,) = scenario.upload_norms(leases, norms)

    assert verdict.acknowledged == leases


@pytest.mark.parametrize(
    "rounds",
    [
        [[1, 1, 1e9], [1, 1e9]],
        [[1, 1, 1e9], *[[1, 1]] * 6, [1, 1e9]],
        [[1e6] * 3, *[[1, 1]] * 6, [1, 1e6]],
        [[(20, 1), (90_000, 1), (30, 1)], [(20, 1), (90_000, 3000), (30, 1)]],
        [[1, 1, 1], [1, (10**7, 1), 1]],
        [[1, 1, 1], [1, (10**7, 700), 1]],
    ],
    ids=["recent_outlier", "old_outlier", "old_scale", "large_box", "count", "count_and_norm"],
)
def test_history_does_not_admit_a_box_that_becomes_faulty(rounds):
    scenario = OutlierScenario()

    assert [scenario.run_round(sizes) for sizes in rounds][-1] == [1]


def test_sample_counts_may_grow():
    scenario = OutlierScenario()
    rounds = [[1] * 3, [(10**5, 1)] * 3, [(10**5, 1), (10**5, 1), (10**7, 1)]]

    assert [scenario.run_round(sizes) for sizes in rounds] == [[]] * 3


@pytest.mark.xfail(strict=True, reason="a large hospital sends the same reports")
def test_sample_count_that_is_always_false_is_an_outlier():
    assert OutlierScenario().run_round([(1, 1), (2, 1), (50_000_000, 2)]) == [2]


LIKE_DIVERGENCE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K5")


@pytest.mark.parametrize("max_update_norm", [1000.0, pytest.param(None, marks=LIKE_DIVERGENCE)])
def test_honest_pair_beyond_the_default_limits_keeps_its_weight(max_update_norm):
    scenario = OutlierScenario(10, max_update_norm=max_update_norm)

    assert scenario.run_round([1.0] * 8 + [200.0] * 2) == []


@pytest.mark.parametrize("size", [1e9, (10**15, 1)])
@pytest.mark.parametrize("is_site_rule", [False, True])
def test_outlier_does_not_count_toward_the_minimum(size, is_site_rule):
    scenario = OutlierScenario(4, min_updates=1 if is_site_rule else 3)
    scenario.get_job().open_round.min_box_count = 3 if is_site_rule else 0
    scenario.upload_round([size, 1, 1])
    scenario.advance(1000)
    assert scenario.get_job().sealed_round is None
    assert decode_snapshot(encode_snapshot(scenario.state, b""))[0] == scenario.state

    scenario.upload_norms([scenario.grant("box3")], [1])
    entries = scenario.get_job().sealed_round.entries
    assert [entry.is_outlier for entry in entries] == [True, False, False, False]


@pytest.mark.parametrize(
    ("patch", "expected"),
    [
        ({"min_updates": 2}, True),
        ({"max_update_norm": 1e10}, False),
        ({"max_update_norm": 10, "min_updates": 2}, True),
    ],
)
def test_change_ends_the_delay_of_a_round_with_an_outlier(patch, expected):
    scenario = OutlierScenario(min_updates=3)
    scenario.upload_round([1, 1, 1e9])
    scenario.advance(60)
    scenario.change_spec(**patch)

    assert scenario.get_job().sealed_round.entries[2].is_outlier == expected


def test_task_may_end_before_a_round_that_only_an_outlier_fills():
    scenario = OutlierScenario(min_updates=3)
    scenario.run_round([1, 1, 1])
    scenario.upload_round([1, 1, 1e9])
    scenario.change_spec(max_versions=1)

    assert scenario.state.tasks["task"].status == "finished"


@pytest.mark.parametrize("size", [1e9, (10**15, 1)])
def test_lease_from_before_the_fixed_bounds_is_still_compared(size):
    scenario = OutlierScenario()
    stale_lease = scenario.grant("c")
    scenario.run_round([1, 1])
    scenario.change_spec(max_update_norm=10, max_sample_count=100)
    scenario.upload_norms([stale_lease], [size])
    scenario.upload_round([1, 1])
    scenario.advance(60)

    assert scenario.get_job().sealed_round.entries[0].is_outlier


def test_grant_discards_the_residual_after_an_invalid_update():
    scenario = OutlierScenario()
    lease_id = scenario.grant(scenario.boxes[0])
    scenario.report(link.UpdateRejected(lease_id, "invalid", "its norm exceeds max_update_norm"))
    scenario.report(link.BoxSent(Release(lease_id, "uploaded")))

    leases = [find_lease(scenario.state, scenario.grant(box)) for box in scenario.boxes]
    ((_, order),) = GrantWriter(scenario.state).create_orders(leases)
    assert [item.discard_residual for item in order.leases] == [True, False, False]


def test_grants_discard_the_residual_of_an_outlier_until_the_next_receipt():
    scenario = OutlierScenario()

    def list_discards():
        leases = [find_lease(scenario.state, scenario.grant(box)) for box in scenario.boxes]
        ((_, order),) = GrantWriter(scenario.state).create_orders(leases)
        for lease in leases:
            scenario.report(link.BoxSent(Release(lease.id, "failed")))
        return [item.discard_residual for item in order.leases]

    scenario.run_round([1, 1, 1e9])
    assert list_discards() == list_discards() == [False, False, True]
    scenario.run_round([1, 1, 1])
    assert list_discards() == [False] * 3


@pytest.mark.parametrize(
    ("other_change", "expected"), [(0, IntegerChanges(1000, 0)), (10**9, None)]
)
def test_round_of_one_waits_for_witnesses_of_an_integer_jump(other_change, expected):
    scenario = OutlierScenario(target_updates=1)
    leases = [scenario.grant(box) for box in scenario.boxes]
    for lease, change in zip(leases, [10**9, other_change, other_change], strict=True):
        assert scenario.get_job().sealed_round is None
        scenario.upload_norms([lease], [(10, 1, 1, change)])

    assert compute_integer_limits(scenario.get_job().sealed_round) == expected


def test_earlier_rounds_decide_between_the_integers_of_two_boxes():
    scenario = OutlierScenario(2)
    scenario.run_round([(10, 1, 5, 0)] * 2)
    for _ in range(2):
        scenario.upload_round([(10, 1, 5, 0), (10, 1, 2**32, 2**32)])
        scenario.advance(60)

        assert compute_integer_limits(scenario.get_job().sealed_round) == IntegerChanges(5, 0)
        scenario.report(scenario.create_aggregation_report())


@pytest.mark.parametrize("seed", range(30))
def test_extreme_reports_seal_no_thin_round(seed):
    generator = random.Random(seed)
    min_updates = generator.randint(1, 2)
    scenario = OutlierScenario(generator.choice([2, 3, 5, 20]), min_updates=min_updates)
    job, task = scenario.get_job(), scenario.state.tasks["task"]
    if seed % 3 == 0:
        job.model_norm, task.info = 0.0, replace(task.info, parameter_count=0)
    counts, norms = [1, 10, 10**5, 10**15], [0.0, 5e-324, 1.0, 1.0, 50.0, 1e15]
    changes = [-1, 0, 1, 2**32, 2**62]  # A gateway may declare any integer.
    for _ in range(40):
        if boxes := [box for box in scenario.boxes if box not in job.contributors]:
            boxes = generator.sample(boxes, generator.randint(1, len(boxes)))
            sizes = [tuple(map(generator.choice, (counts, norms, changes, changes))) for _ in boxes]
            scenario.upload_norms([scenario.grant(box) for box in boxes], sizes)
        scenario.advance(generator.choice([0, 60]))
        if sealed := job.sealed_round:
            counted = [entry for entry in sealed.entries if not entry.is_outlier]
            assert len(counted) >= min_updates
            assert sealed.total_weight == pytest.approx(sum(x.sample_count for x in counted))
            limits = compute_integer_limits(sealed)
            assert limits is None or min(limits.counter, limits.table) >= 0
            scenario.report(scenario.create_aggregation_report())


def test_cap_of_one_merged_member_does_not_exempt_the_head_of_another():
    scenario = OutlierScenario(max_sample_count=100, **FAMILY)
    scenario.submit("other", **FAMILY)
    scenario.compose("task")
    scenario.upload_round([1, 1])
    members = {"other": link.MemberWeight(10**15, 1e15)}
    scenario.upload_updates([link.Update(scenario.grant("c"), 10**15, 100, 1, {}, members=members)])
    scenario.advance(60)

    assert scenario.get_job().sealed_round.entries[2].is_outlier


@pytest.mark.parametrize(("other_bound", "expected"), [(None, [2]), (1e10, [])])
def test_max_update_norm_of_one_merged_member_does_not_exempt_another(other_bound, expected):
    scenario = OutlierScenario(max_update_norm=1e9, **FAMILY)
    scenario.submit("other", max_update_norm=other_bound, **FAMILY)
    scenario.compose("task")
    scenario.upload_round([1, 1, 1e6])
    scenario.advance(60)

    entries = scenario.get_job().sealed_round.entries
    assert [index for index, entry in enumerate(entries) if entry.is_outlier] == expected
