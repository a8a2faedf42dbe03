"""A change of best_metric, when the previous metric needed a best_mode."""

import msgspec
import pytest
from msgspec.structs import replace

from api.cluster import create_spec
from lomara.client.specs import compare_specs
from lomara.protocol import routes

SPEC = create_spec(scalars=("auc", "error"), best_metric="auc", best_mode="max")


@pytest.mark.parametrize(
    ("changes", "is_maximal", "has_warning"),
    [
        ({"best_metric": "loss"}, False, False),
        ({"best_metric": "loss", "best_mode": "max"}, True, False),
        ({"best_metric": "error", "best_mode": "min"}, False, False),
        ({"best_metric": "error"}, True, True),
        ({"best_metric": "auc"}, True, False),
    ],
)
async def test_mode_is_not_inherited_silently(api_cluster, changes, is_maximal, has_warning):
    await api_cluster.submit(SPEC)

    reply = await api_cluster.call(routes.UPDATE_TASK, {"changes": changes}, task="xray")

    assert api_cluster.state.tasks["xray"].spec.is_best_maximal == is_maximal
    assert any("best_mode" in text for text in reply.json["warnings"]) == has_warning


async def test_task_file_states_the_mode_of_another_metric(api_cluster):
    await api_cluster.submit(SPEC)
    reply = await api_cluster.call(routes.GET_TASK, task="xray")
    detail = msgspec.json.decode(reply.body, type=routes.GET_TASK.response)

    patch = compare_specs(detail, replace(detail.spec, best_metric="loss"), None)

    assert patch == {"best_metric": "loss", "best_mode": "max"}
