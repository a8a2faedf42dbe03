"""Without explicit bounds, real agents get the sample-weighted mean, and survive a faulty box."""

import numpy as np
import pytest
from support.three_sites import BOX_NAMES, ZERO_MODEL, create_spec, run_three_sites, wait_for_steps
from support.waiting import wait_until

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


@pytest.mark.parametrize(("step", "count"), [(10, 10), (1e9, 100_000), (0.1, 10**15)])
def test_faulty_box_is_outweighed_in_every_version(client, step, count):
    name, config = f"faulty-{count}", create_config((0.01, 0.01, step), (10, 10, count))
    client.submit_task(create_spec(name, min_updates=2, max_versions=3, config=config), ZERO_MODEL)

    assert wait_for_steps(client, name) == pytest.approx([0.01] * 3, rel=0.01)
    detail = client.get_task(name)
    assert (detail.error_counts["outlier"], detail.last_errors["outlier"].box) == (3, "c")


@pytest.mark.slow
def test_faulty_box_is_outweighed_in_rounds_of_one(client):
    config = create_config((0.01, 0.01, 1e6))
    client.submit_task(create_spec("lone", config=config, **ASYNCHRONOUS), ZERO_MODEL)

    assert 0.01 < sum(wait_for_steps(client, "lone")) < 0.1


def test_round_that_needs_an_outlier_for_its_minimum_is_delayed(client):
    client.submit_task(create_spec("thin", config=create_config((0.01, 0.01, 1e6))), ZERO_MODEL)
    wait_until(lambda: "1 with outliers, such as c" in client.get_task("thin").stall)
    open_round = client.get_task("thin").open_round
    assert (open_round.box_count, open_round.outlier_box_count) == (2, 1)

    client.cancel_task("thin")
    assert wait_for_steps(client, "thin") == []


@pytest.mark.slow
def test_rounding_error_of_an_outlier_enters_no_later_version(client):
    keys = {"encoding": "bfloat16", "min_updates": 2, "max_versions": 3}
    config = create_config((0.01, 0.01, 100.1), jump_version=1, c_jump=0.01 / 100.1)
    client.submit_task(create_spec("residual", config=config, **keys), ZERO_MODEL)

    assert wait_for_steps(client, "residual") == pytest.approx([0.01] * 3, rel=0.01)
