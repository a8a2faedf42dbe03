"""Which updates the tickets admit, on the state machine alone."""

import random

import pytest
from msgspec.structs import replace
from support.grants import create_box_grant
from support.limits import INITIAL_LIMIT, SAMPLE_COUNT, LimitScenario
from support.min_boxes import declare_min_boxes

from lomara.core import commands
from lomara.core.jobs.composition import split_job
from lomara.core.updates.limits import MAX_REJECTION_COUNT, create_limits
from lomara.core.updates.norm_sample import MAX_FAILURE_COUNT, MAX_SAMPLE_SIZE
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.protocol.api import DominantBox

FAMILY = {"merge_family": "chest", "head_tensors": ("head.*",)}


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize(
    "sizes",
    [
        [1e9],
        [1, 200],
        [1, 1e-12],
        [1, 1, 200],
        [1, 1, 1e-12],
        [0, 0, 5],
        [1e6] * 3,
        [1] * 9 + [31],
        [1] * 8 + [200] * 2,
        [(10, 1), (100_000, 900)],
        [(20, 0.2), (30, 0.3), (90_000, 900)],
        [(10**6, 1), (10**6, 1), (1, 200)],
        [(1, 1), (2, 1), (50_000_000, 2)],
    ],
)
def test_uneven_updates_have_exactly_their_weights_in_every_round(sizes, direction):
    scenario = LimitScenario(len(sizes), min_updates=len(sizes))

    assert [scenario.run_round(sizes[::direction]) for _ in range(3)] == [[]] * 3


@pytest.mark.parametrize("scale", [1e-9, 1, 1e9])
@pytest.mark.parametrize("box_count", [2, 3, 4, 10])
def test_default_admits_200_times_the_median_and_rejects_900_times(box_count, scale):
    scenario, others = LimitScenario(box_count), [scale] * (box_count - 1)

    rejected = [scenario.run_round([x * scale, *others]) for x in (1, 200, 900, 900, 200)]

    assert rejected == [[], [], [0], [0], []]


@pytest.mark.parametrize(
    ("faulty_count", "box_count"), [(1, 2), (1, 3), (2, 4), (2, 7), (4, 400), (160, 400)]
)
def test_minority_that_reports_first_is_rejected_from_the_first_round(faulty_count, box_count):
    scenario = LimitScenario(box_count)
    sizes = [1e9] * faulty_count + [1] * (box_count - faulty_count)

    assert [scenario.run_round(sizes) for _ in range(3)] == [list(range(faulty_count))] * 3
    assert len(scenario.job.norms.boxes) <= MAX_SAMPLE_SIZE
    assert len(scenario.job.norm_rejections) == min(faulty_count, MAX_REJECTION_COUNT)
    assert decode_snapshot(encode_snapshot(scenario.state, b""))[0] == scenario.state


@pytest.mark.parametrize(("faulty_count", "box_count"), [(1, 2), (2, 5), (49, 100), (128, 1000)])
def test_minority_that_repeats_before_any_other_lease_raises_nothing(faulty_count, box_count):
    scenario = LimitScenario(box_count)

    assert not any(scenario.upload_update(x, 1e9) for _ in range(3) for x in range(faulty_count))


def test_first_box_to_connect_is_no_majority_of_min_updates():
    scenario = LimitScenario(1, min_updates=2)

    assert not any(scenario.upload_update(0, 1e9) for _ in range(3))


@pytest.mark.parametrize("min_sum_size", [1, 2, 3])
@pytest.mark.parametrize("box_count", [6, 300])
def test_majority_moves_the_limit_within_a_round(box_count, min_sum_size):
    scenario = LimitScenario(box_count, min_sum_size=min_sum_size, min_updates=box_count)
    jumped = [1e6] * (2 * box_count // 3) + [1] * (box_count // 3)

    for sizes in ([1] * box_count, jumped, [1] * box_count):
        assert scenario.run_round(sizes) == []
    assert not scenario.upload_update(0, 900)


@pytest.mark.parametrize("min_sum_size", [1, 2, 3, 6])
def test_box_that_diverges_gradually_does_not_raise_its_own_limit(min_sum_size):
    scenario = LimitScenario(6, min_sum_size=min_sum_size)
    for norm in (1, 10, 100, 200):
        assert scenario.run_round([norm] + [1] * 5) == []

    assert scenario.upload_round([900] + [1] * 5) == [0]


@pytest.mark.parametrize("sizes", [[49, 51], [1, 200], [49, 49, 51], [1, 1, 200], [30, 30, 6000]])
def test_updates_that_wait_for_a_rejected_partner_raise_the_limit(sizes):
    assert LimitScenario(len(sizes), min_sum_size=len(sizes)).run_round(sizes) == []


def test_updates_that_wait_for_a_faulty_partner_raise_nothing():
    scenario = LimitScenario(3, min_sum_size=3)

    assert scenario.upload_round([1, 1, 900]) == [2]
    assert scenario.grant_lease(2).terms.limits.compute_norm_limit(SAMPLE_COUNT) == INITIAL_LIMIT


@pytest.mark.parametrize(("norm", "expected"), [(20_000, []), (20_001, [2])])
def test_false_sample_count_gains_a_bounded_allowance(norm, expected):
    scenario = LimitScenario(3)

    assert [scenario.run_round([1, 1, (10**15, norm)]) for _ in range(3)] == [expected] * 3


@pytest.mark.parametrize("converged_norm", [0, 1e-9])
def test_converged_boxes_admit_an_ordinary_step_and_no_divergence(converged_norm):
    scenario = LimitScenario(3, model_norm=1.0)
    scenario.run_round([1e-9] * 3)

    rejected = [scenario.run_round([converged_norm] * 2 + [x]) for x in (0.5, 0.6, 1e9, 1e9)]

    assert rejected == [[], [2], [2], [2]]


@pytest.mark.parametrize(("error_type", "expected"), [("no_samples", True), ("ValueError", False)])
def test_majority_omits_boxes_without_samples_but_failures_leave_no_box_alone(error_type, expected):
    scenario = LimitScenario(3)
    for box in (1, 2) * MAX_FAILURE_COUNT:
        scenario.grant_lease(box)
        scenario.fail_lease(box, error_type)

    assert [scenario.upload_update(0, 1e6) for _ in range(2)] == [False, expected]


@pytest.mark.parametrize("is_expired", [False, True])
def test_boxes_that_always_fail_neither_stall_the_first_round_nor_keep_the_first_limit(is_expired):
    scenario = LimitScenario(6)
    assert scenario.upload_round([500] * 3) == [0, 1, 2]

    for box in (3, 4, 5) * MAX_FAILURE_COUNT:
        lease_id = scenario.grant_lease(box).leases[0].lease
        if is_expired:
            scenario.apply(commands.ExpireLeases([lease_id]))
        scenario.fail_lease(box)

    sizes = ([500] * 3, [0.01] * 3, [0.01, 0.01, 9])
    assert list(map(scenario.run_round, sizes)) == [[], [], [2]]


def test_failing_boxes_keep_their_norms_until_a_version_is_published_without_them():
    scenario = LimitScenario(5)
    scenario.run_round([1] * 5)
    for box in (2, 3, 4) * MAX_FAILURE_COUNT:
        scenario.grant_lease(box)
        scenario.fail_lease(box)

    assert scenario.upload_round([1e9] * 2) == [0, 1]


@pytest.mark.parametrize(("round_count", "expected"), [(0, [0, 1]), (2, [0, 1]), (3, [])])
def test_boxes_that_left_count_until_their_updates_would_be_stale(round_count, expected):
    scenario = LimitScenario(5, max_staleness=2)
    scenario.run_round([1] * 5)
    for box in (2, 3, 4):
        scenario.disconnect_box(box)
    for _ in range(round_count):
        scenario.run_round([1, 1])

    assert scenario.upload_round([1e6, 1e6]) == expected


@pytest.mark.parametrize("round_count", [1, 19])
def test_rejected_norm_of_a_box_that_left_admits_no_later_one(round_count):
    """2.11."""
    scenario = LimitScenario(3, max_staleness=0)
    assert scenario.run_round([0.08, 0.08, 8e8]) == [2]
    scenario.disconnect_box(2)
    for _ in range(round_count):
        assert scenario.run_round([0.08, 0.08]) == []

    assert scenario.run_round([0.08, 8e8]) == [1]


@pytest.mark.parametrize("min_boxes", [1, 2])
def test_rejected_update_does_not_count_toward_the_minimum(min_boxes):
    """2.30."""
    scenario = LimitScenario(3, min_updates=2)
    for box in range(3):
        declare_min_boxes(scenario, f"box{box}", min_boxes)
    assert scenario.upload_round([1, 1e9]) == [1]

    scenario.apply(commands.AdvanceTime(scenario.state.time + 120))

    assert scenario.job.sealed_round is None
    assert scenario.upload_update(2, 1)
    assert [entry.lease for entry in scenario.publish_round()] == ["box0:1", "box2:1"]


def test_limit_follows_a_large_fleet_that_shrinks_to_three_boxes():
    scenario = LimitScenario(1500)
    scenario.run_round([1] * 1500)
    for box in range(3, 1500):
        scenario.disconnect_box(box)
    for _ in range(4):
        scenario.run_round([1] * 3)

    assert scenario.run_round([1e3, 1e3, 1e9]) == [2]


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("round_size", [1, 5, 40])
def test_small_rounds_of_a_large_fleet_admit_no_faulty_box_and_follow_a_jump(round_size, seed):
    generator, scenario = random.Random(seed), LimitScenario(500)

    def count_correct_rejections(norm):
        """Publish one version. Every tenth box is faulty."""
        count = 0
        for box in generator.sample(range(500), 500):
            if box % 10 == 0:
                assert not scenario.upload_update(box, 1e9)
            elif not scenario.upload_update(box, norm):
                count += 1
            elif scenario.job.open_round.box_count == round_size:
                break
        scenario.publish_round()
        return count

    assert [count_correct_rejections(1e-3) for _ in range(40)] == [0] * 40
    assert 0 < count_correct_rejections(1.0) <= 2 * max(round_size, 31)


@pytest.mark.parametrize(("norm", "expected"), [(1e6, []), (1.1e6, [2])])
def test_max_update_norm_replaces_the_ratio(norm, expected):
    scenario = LimitScenario(3, max_update_norm=1e6)

    assert [scenario.run_round([1, 1, norm]) for _ in range(2)] == [expected] * 2
    assert scenario.upload_round([1e7] * 3) == [0, 1, 2]


@pytest.mark.parametrize("patch", [{"max_norm_ratio": 1000}, {"max_update_norm": 1000}])
def test_raised_key_lets_the_rejected_box_try_again(patch):
    scenario = LimitScenario(3, min_updates=3)
    assert scenario.upload_round([1, 1, 900]) == [2]

    scenario.apply(commands.UpdateTask("task", patch, None))

    assert scenario.observer.box_names == ["box2"]
    assert scenario.upload_update(2, 900)
    assert [entry.weight for entry in scenario.publish_round()] == [SAMPLE_COUNT] * 3
    assert not scenario.job.norm_rejections


def test_grants_discard_the_residual_from_a_rejection_until_the_next_receipt():
    scenario = LimitScenario(3)

    def list_discards():
        orders = [scenario.grant_lease(box) for box in range(3)]
        for box in range(3):
            scenario.fail_lease(box)
        return [create_box_grant(order).discard_residual for order in orders]

    scenario.run_round([1, 1, 1e9])
    assert list_discards() == list_discards() == [False, False, True]
    scenario.run_round([1, 1, 1])
    assert list_discards() == [False] * 3


@pytest.mark.parametrize(
    ("own_keys", "other_keys", "expected"),
    [
        ({"max_update_norm": 1e9}, {}, [2]),
        ({"max_norm_ratio": 1e9}, {}, [2]),
        ({"max_update_norm": 1e9}, {"max_update_norm": 1e10}, []),
        ({"max_update_norm": 1e9}, {"max_norm_ratio": 1e9}, []),
        ({"max_update_norm": 1e3}, {"max_norm_ratio": 1e9}, [2]),
    ],
)
def test_merged_update_must_satisfy_every_member(own_keys, other_keys, expected):
    scenario = LimitScenario(3, **own_keys, **FAMILY)
    scenario.submit_task("other", **other_keys, **FAMILY)

    assert scenario.run_round([1, 1, 1e6]) == expected


def test_each_group_of_a_split_continues_with_its_own_median():
    scenario = LimitScenario(3, **FAMILY)
    scenario.submit_task("other", **FAMILY)
    scenario.run_round([1e-3] * 3)

    split_job(scenario.context, scenario.job, [["task"], ["other"]])

    assert not scenario.upload_update(0, 0.9)
    assert scenario.run_round([7] * 3) == []
    assert [job.norms.median_norm for job in scenario.state.jobs.values()] == [7, 1e-3]


@pytest.mark.parametrize(
    ("sample_counts", "expected"),
    [((10, 10, 60), DominantBox("box2", "site", 0.75)), ((10, 10, 20), None), ((10,), None)],
)
def test_box_with_most_of_the_weight_is_recorded(sample_counts, expected):
    scenario = LimitScenario(len(sample_counts))
    scenario.run_round([(count, 1) for count in sample_counts])

    assert scenario.state.tasks["task"].dominant_box == expected


def get_limits(scenario):
    return create_limits(scenario.state, scenario.job, [scenario.job.spec])


@pytest.mark.parametrize("honest_norm", [0.08, 1e-6])
def test_one_box_cannot_raise_its_limit_by_growing_the_model(honest_norm):
    scenario = LimitScenario(5, model_norm=10.0)
    scenario.run_round([honest_norm] * 5)
    initial_limit = get_limits(scenario).compute_norm_limit(SAMPLE_COUNT)

    for _ in range(100):
        limit = get_limits(scenario).compute_norm_limit(SAMPLE_COUNT)
        scenario.model_norm += limit / 5
        assert scenario.run_round([honest_norm] * 4 + [limit]) == []

    assert limit == pytest.approx(initial_limit, rel=1e-3)


def test_limit_follows_a_model_that_the_majority_has_grown():
    scenario = LimitScenario(3)
    for _ in range(10):
        scenario.model_norm += 9
        scenario.run_round([9] * 3)

    assert [scenario.run_round([1e-6, 1e-6, x]) for x in (1e-6, 44, 46)] == [[], [], [2]]


def test_fork_has_the_limit_of_its_own_version():
    scenario = LimitScenario(3, retain_versions=20)
    for _ in range(10):
        scenario.model_norm += 40
        scenario.run_round([40] * 3)
    spec = replace(scenario.job.spec, name="fork")

    scenario.apply(commands.ForkTask("task", 8, spec, "id"))

    assert create_limits(scenario.state, scenario.state.jobs["fork"], [spec]).min_limit == 160


@pytest.mark.parametrize(
    ("keys", "sample_count", "expected"),
    [
        ({}, 1, 5 * 10**7),
        ({"max_update_norm": 1.0}, 1000, 5 * 10**8),
        ({"max_norm_ratio": 2.0}, 1000, 5 * 10**8),
        ({"max_norm_ratio": 4000.0}, 1, 5 * 10**8),
        ({}, 10**6, 2**32),
    ],
)
def test_ticket_limits_an_integers_change_by_the_sample_count(keys, sample_count, expected):
    limits = LimitScenario(1, **keys).grant_lease(0).terms.limits

    assert limits.compute_integer_limit(sample_count) == expected
