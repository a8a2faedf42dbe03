"""Tasks with the `quantized` encoding, on real agents."""

import ml_dtypes
import numpy as np
import pytest
from support.three_sites import BOX_NAMES, create_spec, run_three_sites, wait_for_steps
from support.waiting import wait_until

from lomara.cli.task import _describe_task
from lomara.protocol.errors import LomaraError

pytestmark = pytest.mark.slow

SIZE = 400_000
MODEL = {
    "weight": np.zeros(SIZE, np.float32),
    "norm.running_var": np.ones(1000, np.float32),
    "count": np.zeros(3, np.int64),
}


@pytest.fixture(scope="module")
def client(cluster, tmp_path_factory):
    with run_three_sites(cluster, tmp_path_factory.mktemp("boxes")) as operator:
        yield operator


def submit_task(client, name, steps=(1, 2, 6), counts=(10, 10, 10), model=MODEL, **keys):
    config = {f"{box}_step": step for box, step in zip(BOX_NAMES, steps, strict=True)}
    config |= {f"{box}_count": count for box, count in zip(BOX_NAMES, counts, strict=True)}
    client.submit_task(create_spec(name, encoding="quantized", config=config, **keys), model)


def get_upload_bytes(client, task):
    """Return the bytes by site."""
    return {row.site: row.upload_bytes for row in client.get_usage().rows if row.task == task}


def test_mean_is_unbiased_and_integers_and_statistics_are_exact(client):
    submit_task(client, "mean", counts=(10, 10, 20), bits_per_parameter=0.25, max_versions=1)

    assert wait_for_steps(client, "mean") == pytest.approx([3.75], rel=0.02)
    tensors = client.pull_model("mean", 1).to_numpy()
    assert tensors["weight"].std() > 1
    assert set(tensors["norm.running_var"]) == {4.75}
    assert set(tensors["count"]) == {4}
    info = client.get_task("mean").info
    assert "at bits_per_parameter=0.25" in _describe_task(client.get_task("mean"))["update size"]
    assert SIZE / 32 < info.update_bytes < SIZE / 32 + 5000
    assert max(get_upload_bytes(client, "mean").values()) < 1.2 * SIZE / 32


def test_default_rate_of_a_small_round_is_accurate(client):
    submit_task(client, "small", max_versions=1)

    wait_for_steps(client, "small")

    assert client.get_task("small").info.bits_per_parameter == 4
    np.testing.assert_allclose(client.pull_model("small", 1).to_numpy()["weight"], 3, atol=0.05)


def test_heavier_update_gets_more_bits_after_the_first_round(client):
    submit_task(client, "heavy", counts=(10, 10, 1000), bits_per_parameter=0.1, max_versions=4)

    wait_for_steps(client, "heavy")

    sizes = get_upload_bytes(client, "heavy")
    assert sizes["c"] > 2.5 * sizes["a"]
    assert sum(sizes.values()) < 1.2 * 12 * SIZE * 0.1 / 8


def test_rate_of_a_running_task_changes(client):
    submit_task(client, "changed", bits_per_parameter=0.05, max_versions=1)
    wait_for_steps(client, "changed")

    client.update_task("changed", {"bits_per_parameter": 8, "max_versions": 2})

    wait_until(lambda: client.get_version("changed").number == 2)
    first, second = (client.pull_model("changed", x).to_numpy()["weight"] for x in (1, 2))
    assert first.std() > 3
    np.testing.assert_allclose(second - first, 3, atol=0.05)
    with pytest.raises(LomaraError, match="`encoding` cannot change"):
        client.update_task("changed", {"encoding": "native", "bits_per_parameter": None})


@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16])
def test_16_bit_model_keeps_its_dtype(client, dtype):
    name = np.dtype(dtype).name
    submit_task(client, name, model={"weight": np.zeros(SIZE, dtype)}, bits_per_parameter=0.5)

    list(client.watch_task(name, timeout_seconds=45))

    weight = client.pull_model(name, 2).to_numpy()["weight"]
    assert weight.dtype == dtype
    assert weight.astype(float).mean() == pytest.approx(6, rel=0.03)


def test_norm_limit_applies_to_the_update_before_rounding(client):
    keys = {"min_updates": 2, "target_updates": None, "round_seconds": 3, "max_versions": 1}
    limit = 1.05 * SIZE**0.5
    submit_task(client, "limit", (1, 1, 1.1), bits_per_parameter=0.1, max_update_norm=limit, **keys)

    assert wait_for_steps(client, "limit") == pytest.approx([1], rel=0.03)
    assert [item.box for item in client.get_task("limit").rejected_boxes] == ["c"]


def test_private_update_is_clipped_after_decoding(client):
    privacy = {"clip_norm": 100.0, "max_epsilon": 1e4, "noise_multiplier": 0.02}
    submit_task(client, "private", bits_per_parameter=0.1, privacy=privacy, max_versions=1)

    wait_for_steps(client, "private")

    tensors = client.pull_model("private", 1).to_numpy()
    assert client.get_task("private").error_counts == {}
    # The noise of rounding takes most of clip_norm, so the mean is far under 100 / sqrt(SIZE).
    assert 0.02 < tensors["weight"].mean() < 0.08
    assert len(set(get_upload_bytes(client, "private").values())) == 1


def test_int8_task_publishes_the_statistic_of_a_small_channel(client):
    config = {f"{box}_step": [5000.0, 0.25] for box in BOX_NAMES}
    model = {"weight": np.zeros(2, np.float32), "norm.running_var": np.ones(2, np.float32)}
    keys = {"encoding": "int8", "max_versions": 1, "max_update_norm": 1e5}
    client.submit_task(create_spec("statistics", config=config, **keys), model)

    wait_for_steps(client, "statistics")

    variances = client.pull_model("statistics", 1).to_numpy()["norm.running_var"]
    assert variances.tolist() == [5001, 1.25]
