"""A change of best_metric, when the previous metric needed a best_mode."""

from itertools import accumulate

import msgspec
import pytest
from msgspec.structs import replace

from lomara.client.specs import compare_specs
from lomara.protocol import routes
from lomara.protocol.merge_patches import apply_change
from lomara.testing.api_cluster import create_spec

SPEC = create_spec(scalars=("auc", "error"), best_metric="auc", best_mode="max")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("changes", "is_maximal", "has_warning"),
    [
        ({"best_metric": "loss"}, False, True),
        ({"best_metric": "loss", "best_mode": None}, False, False),
        ({"best_metric": "accuracy"}, True, False),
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


@pytest.mark.parametrize(
    ("from_version", "expected_modes"), [(4, ["max", "max"]), (6, ["max", None])]
)
async def test_restated_metric_keeps_its_mode(api_cluster, from_version, expected_modes):
    await api_cluster.submit(replace(SPEC, best_metric="loss"))
    for number, metric in [(5, "auc"), (from_version, "loss")]:
        request = {"changes": {"best_metric": metric}, "from_version": number}
        await api_cluster.call(routes.UPDATE_TASK, request, task="xray")

    task = api_cluster.state.tasks["xray"]
    specs = accumulate(task.pending_changes, apply_change, initial=task.spec)
    assert [spec.best_mode for spec in specs][1:] == expected_modes


@pytest.mark.parametrize(("scheduled_mode", "has_warning"), [("max", True), ("min", False)])
async def test_warning_is_about_the_mode_that_the_change_replaces(
    api_cluster, scheduled_mode, has_warning
):
    await api_cluster.submit(replace(SPEC, best_mode="min" if has_warning else "max"))
    scheduled = {"best_metric": "error", "best_mode": scheduled_mode}
    for number, changes in [(3, scheduled), (5, {"best_metric": "loss"})]:
        request = {"changes": changes, "from_version": number}
        reply = await api_cluster.call(routes.UPDATE_TASK, request, task="xray")

    assert any("best_mode" in text for text in reply.json["warnings"]) == has_warning
