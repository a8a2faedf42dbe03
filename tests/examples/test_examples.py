"""Every example trains over real agents on a real cluster."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from lomara.deployment.local import LocalCluster

pytestmark = pytest.mark.slow

RUN_SCRIPT = Path(__file__).parents[2] / "examples" / "run.py"


def run_example(cluster: LocalCluster, name: str) -> list[float]:
    """Return the test scores that the example prints."""
    environment = {**os.environ, "LOMARA_PROFILE": str(cluster.directory.operator_directory)}
    output = subprocess.check_output([sys.executable, RUN_SCRIPT, name], env=environment, text=True)
    return [float(score) for score in re.findall(r"test \w+: (\S+)", output)]


def test_quickstart_learns_each_time_it_is_run(cluster):
    for _ in range(2):
        (accuracy,) = run_example(cluster, "quickstart")

        assert accuracy > 0.95


def test_pytorch_network_learns_and_keeps_its_batch_counter(cluster):
    torch = pytest.importorskip("torch")
    pytest.importorskip("sklearn")

    (accuracy,) = run_example(cluster, "pytorch_digits")

    assert accuracy > 0.85
    with cluster.create_client() as client:
        counter = client.pull_model("digits").to_state_dict()["1.num_batches_tracked"]
    assert (counter.dtype, counter.shape) == (torch.int64, ())
    assert counter > 0


def test_flower_client_learns(cluster):
    pytest.importorskip("flwr")

    (score,) = run_example(cluster, "flower_client")

    assert score > 0.99


def test_merged_family_splits_into_its_related_pairs(cluster):
    scores = run_example(cluster, "merged_family")

    with cluster.create_client() as client:
        (family,) = client.list_families()
    assert sorted(map(sorted, family.groups)) == [
        ["readmission", "stay-length"],
        ["sepsis", "shock"],
    ]
    assert len(scores) == 4
    assert min(scores) > 0.7
