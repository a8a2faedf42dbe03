"""Without explicit bounds, real agents get the sample-weighted mean, and survive a faulty box."""

import numpy as np
import pytest
from support.three_sites import BOX_NAMES, ZERO_MODEL, create_spec, run_three_sites, wait_for_steps
from support.waiting import wait_until

from lomara.cli.task import _describe_task
from lomara.protocol.api import RejectedBox

TWO_OF_THREE = {"min_updates": 2, "round_seconds": 2, "max_versions": 3}
ASYNCHRONOUS = {"min_updates": 1, "target_updates": 1, "max_staleness": 2, "max_versions": 6}


@pytest.fixture(scope="module")
def client(cluster, tmp_path_factory):
    with run_three_sites(cluster, tmp_path_factory.mktemp("boxes")) as operator:
        yield operator


def create_config(steps, counts=(10, 10, 10), **keys):
    for box, step, count in zip(BOX_NAMES, steps, counts, strict=True):
        keys |= {f"{box}_step": step, f"{box}_count": count}
    return keys


@pytest.mark.slow
@pytest.mark.parametrize(
    ("steps", "counts"),
    [
        ((1, 1, 2), (100_000, 200_000, 900_000)),
        ((1, 1, 2), (200, 300, 90_000)),
        ((0.2, 0.3, 90), (200, 300, 90_000)),
        ((0.02, 0.03, 90), (20, 30, 90_000)),
        ((1, 1, 2), (1, 2, 50_000_000)),
    ],
)
def test_unequal_hospitals_get_the_weighted_mean(client, steps, counts):
    name = f"unequal-{steps[2]}-{counts[0]}"
    client.submit_task(create_spec(name, config=create_config(steps, counts)), ZERO_MODEL)

    assert wait_for_steps(client, name) == pytest.approx([np.average(steps, weights=counts)] * 2)


@pytest.mark.slow
def test_learning_rate_may_jump_on_a_zero_model(client):
    config = create_config([0.001] * 3, jump_version=1, jump=100)
    client.submit_task(create_spec("jump", max_versions=3, config=config), ZERO_MODEL)

    assert wait_for_steps(client, "jump") == pytest.approx([0.001, 0.1, 0.1])


def test_variance_may_grow_to_that_of_raw_data(client):
    model = {"weight": np.ones(4, np.float32), "norm.running_var": np.ones(4, np.float32)}
    client.submit_task(create_spec("raw", config=create_config([249_999] * 3)), model)

    assert wait_for_steps(client, "raw") == pytest.approx([249_999] * 2)


@pytest.mark.slow
def test_first_update_after_a_jump_keeps_its_weight_in_rounds_of_one(client):
    config = create_config([0.001] * 3, jump_version=2, jump=10_000)
    client.submit_task(create_spec("single", config=config, **ASYNCHRONOUS), ZERO_MODEL)

    assert max(wait_for_steps(client, "single")) > 5
    updates = [item for v in range(1, 7) for item in client.get_manifest("single", v).updates]
    assert all(item.weight == pytest.approx(10 / (1 + item.staleness) ** 0.5) for item in updates)


@pytest.mark.parametrize(("step", "count"), [(11, 10), (1e9, 10**15)])
def test_faulty_box_is_rejected_in_every_version(client, step, count):
    name, config = f"faulty-{count}", create_config((0.01, 0.01, step), (10, 10, count))
    client.submit_task(create_spec(name, config=config, **TWO_OF_THREE), ZERO_MODEL)

    assert wait_for_steps(client, name) == pytest.approx([0.01] * 3, rel=0.01)
    detail = client.get_task(name)
    assert detail.acknowledged_count == 6


@pytest.mark.slow
def test_faulty_box_is_rejected_in_rounds_of_one(client):
    config = create_config((0.01, 0.01, 1e6))
    client.submit_task(create_spec("lone", config=config, **ASYNCHRONOUS), ZERO_MODEL)

    assert 0.01 < sum(wait_for_steps(client, "lone")) < 0.1


def test_box_with_200_times_the_median_has_its_weight_in_every_version(client):
    client.submit_task(create_spec("large", config=create_config((1, 1, 200))), ZERO_MODEL)

    assert wait_for_steps(client, "large") == pytest.approx([202 / 3] * 2)
    assert client.get_task("large").rejected_boxes == []


@pytest.mark.parametrize("key", ["max_norm_ratio", "max_update_norm"])
def test_round_that_needs_a_rejected_box_is_stalled_until_the_key_changes(client, key):
    cause = "norm 9000 exceeds the limit 4000; if the update is correct, raise max_norm_ratio"
    client.submit_task(create_spec(key, config=create_config((1, 1, 900))), ZERO_MODEL)
    wait_until(lambda: f"box c: the update's {cause}" in client.get_task(key).stall)
    detail, warnings = client.get_task(key), []
    with pytest.raises(TimeoutError):
        list(client.watch_task(key, timeout_seconds=0, on_warning=warnings.append))

    (rejected,) = detail.rejected_boxes
    assert rejected == RejectedBox("c", "c", rejected.time, 9000, 4000, "max_norm_ratio")
    assert (detail.acknowledged_count, detail.open_round.box_count) == (2, 2)
    assert f"box c at site c was rejected: the update's {cause}" in warnings[0]
    assert cause in _describe_task(detail)["rejected box c"]

    client.update_task(key, {key: 10_000})
    assert wait_for_steps(client, key) == pytest.approx([902 / 3] * 2)


def test_status_names_the_box_with_most_of_the_weight(client):
    config = create_config((1, 1, 2), (10, 10, 980))
    client.submit_task(create_spec("dominant", config=config), ZERO_MODEL)

    assert wait_for_steps(client, "dominant") == pytest.approx([1.98] * 2)
    assert (
        "box c at site c has 98.0%" in _describe_task(client.get_task("dominant"))["dominant box"]
    )


def test_constant_table_admits_no_divergence_in_the_first_round(client):
    model = ZERO_MODEL | {"table": np.full(100_000, 8000, np.float32)}
    config = create_config((1, 1, 1e9 / 100_100**0.5))
    client.submit_task(create_spec("table", config=config, **TWO_OF_THREE), model)

    assert wait_for_steps(client, "table") == [1] * 3


def test_change_of_an_integer_table_by_one_box_enters_the_mean(client):
    model = {"weight": np.zeros(4, np.int64)}
    client.submit_task(create_spec("histogram", config=create_config((0, 0, 30))), model)

    assert wait_for_steps(client, "histogram") == [10] * 2


@pytest.mark.slow
def test_rounding_error_of_a_rejected_update_enters_no_later_version(client):
    config = create_config((0.01, 0.01, 100.1), jump_version=1, c_jump=0.01 / 100.1)
    keys = {"max_versions": None, "retain_versions": 100, "encoding": "bfloat16"}
    client.submit_task(create_spec("residual", config=config, **keys), ZERO_MODEL)
    # Until then the round needs all three boxes, so no seal revokes the faulty lease of c.
    wait_until(lambda: client.get_task("residual").site_error_counts.get("c", {}).get("invalid"))
    client.update_task("residual", {"min_updates": 2, "round_seconds": 2})

    # The backoff after its rejection decides which version has the next update of c.
    wait_until(lambda: client.get_task("residual").site_update_counts.get("c"))
    last_version = client.get_version("residual").number + 2
    wait_until(lambda: client.get_version("residual").number >= last_version)
    client.cancel_task("residual")

    detail = client.get_task("residual")
    assert detail.site_error_counts["c"]["invalid"] >= 1
    assert "exceeds the limit" in detail.last_rejection and "box c" in detail.last_rejection
    steps = wait_for_steps(client, "residual")
    assert len(steps) >= last_version
    assert steps == pytest.approx([0.01] * len(steps), rel=0.01)
