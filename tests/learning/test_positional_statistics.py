"""An unedited Flower NumPyClient with BatchNorm, on real agents."""

import numpy as np
import pytest
from support.three_sites import create_spec, run_three_sites

from lomara.protocol.tasks import OptimizerSpec

pytestmark = pytest.mark.slow

pytest.importorskip("flwr")
pytest.importorskip("torch")


def test_variances_follow_the_boxes_and_stay_non_negative(cluster, tmp_path):
    from support.torch_apps import create_normalized_network

    state = create_normalized_network().state_dict()
    model = {str(index): tensor for index, tensor in enumerate(state.values())}
    optimizers = {
        "fedavg": OptimizerSpec(),
        "listed": OptimizerSpec(buffer_tensors=("4", "5")),
        "fedadam": OptimizerSpec("fedadam"),
    }
    fields = {"min_updates": 1, "target_updates": 1, "max_staleness": 2, "max_versions": 4}
    with run_three_sites(cluster, tmp_path, "torch_apps:NormalizedClient") as client:
        for name, optimizer in optimizers.items():
            spec = create_spec(name, optimizer=optimizer, variance_tensors=("5",), **fields)
            client.submit_task(spec, model)
            for version in client.watch_task(name, timeout_seconds=120):
                variance = client.pull_model(name, version.number).to_numpy()["5"]
                assert np.all((variance >= 0) & (variance < 0.1)), (name, version.number)
