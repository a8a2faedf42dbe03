"""A Flower app that reads by position, on real agents."""

import pytest
from support.three_sites import create_spec, run_three_sites
from support.waiting import wait_until

from lomara.protocol.tensors import serialize_tensors

pytest.importorskip("flwr")
pytest.importorskip("torch")
pytestmark = pytest.mark.slow


def test_tensor_order_repairs_a_task_and_survives_a_pull_a_merge_and_a_split(cluster, tmp_path):
    from support.torch_apps import SquareNetwork

    arrays = {name: tensor.numpy() for name, tensor in SquareNetwork().state_dict().items()}

    def pull_last_values(task):
        list(client.watch_task(task, timeout_seconds=90))
        return [(name, x[0, 0]) for name, x in client.pull_model(task).to_numpy().items()]

    with run_three_sites(cluster, tmp_path, "torch_apps:echoing_square_app") as client:
        client.submit_task(create_spec("file", max_versions=1), serialize_tensors(arrays))
        wait_until(lambda: client.get_task("file").error_counts, 90)
        warnings = []
        with pytest.raises(TimeoutError):
            next(client.watch_task("file", timeout_seconds=0, on_warning=warnings.append))
        assert "lomara task update file 'tensor_order=" in warnings[0]

        client.update_task("file", {"tensor_order": list(arrays)})
        assert pull_last_values("file") == [("stem", 2), ("body", 2), ("a_head", 3)]

        keys = {"merge_family": "f", "head_tensors": ("a_head",), "max_versions": 1}
        client.submit_tasks(
            [
                (create_spec("pulled", **keys), client.pull_model("file").to_numpy()),
                (create_spec("keyed", tensor_order=tuple(arrays), **keys), arrays),
            ]
        )
        assert pull_last_values("keyed") == [("stem", 3), ("body", 2), ("a_head", 3)]
        client.update_task("keyed", {"max_versions": 2, "min_updates": 4})
        client.split_family("f", [["pulled"], ["keyed"]])
        client.update_task("keyed", {"min_updates": 3})
        for task in ("pulled", "keyed"):
            assert pull_last_values(task) == [("stem", 4), ("body", 2), ("a_head", 3)]
