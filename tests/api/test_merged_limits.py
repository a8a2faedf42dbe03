"""What is checked of a whole merged job, whose members each pass alone."""

import numpy as np
import pytest

from api.cluster import create_spec
from lomara.protocol import routes
from lomara.protocol.tasks import OptimizerSpec
from lomara.protocol.tensors import serialize_tensors

FAMILY = {"merge_family": "chest", "head_tensors": ("head*",)}


def create_member_model(head_count=1):
    heads = {f"head.{'x' * 450}.{index}": np.zeros(1, np.float32) for index in range(head_count)}
    return bytes(serialize_tensors({"trunk": np.zeros(4, np.float32)} | heads))


async def submit_member(cluster, name, head_count=1, **keys):
    return await cluster.submit(
        create_spec(name, **FAMILY, **keys), create_member_model(head_count)
    )


async def submit_slow_member(cluster):
    cluster.join_boxes({"north-1": "north"})
    reply = await submit_member(cluster, "slow", train_seconds=100, max_staleness=5)
    assert reply.json["warnings"] == []


@pytest.mark.parametrize("max_staleness", [0, 5])
async def test_submission_warns_if_no_box_can_run_the_merged_job(api_cluster, max_staleness):
    await submit_slow_member(api_cluster)

    reply = await submit_member(api_cluster, "fast", max_staleness=max_staleness)

    warnings = [text for text in reply.json["warnings"] if "merged with slow" in text]
    assert len(warnings) == len(reply.json["warnings"]) == (max_staleness == 0)
    assert (reply.json["outlook"]["expected_share"] == 0) == (max_staleness == 0)


@pytest.mark.parametrize("max_staleness", [0, 3])
async def test_change_warns_if_no_box_can_run_the_merged_job(api_cluster, max_staleness):
    await submit_slow_member(api_cluster)
    await submit_member(api_cluster, "fast", max_staleness=5)

    request = {"changes": {"max_staleness": max_staleness}}
    reply = await api_cluster.call(routes.UPDATE_TASK, request, task="fast")

    warnings = [text for text in reply.json["warnings"] if "merged with slow" in text]
    assert len(warnings) == len(reply.json["warnings"]) == (max_staleness == 0)


@pytest.mark.parametrize(("optimizer", "member_count"), [("fedadam", 2), ("fedavg", 5)])
async def test_member_that_takes_a_header_over_the_limit_is_refused(
    api_cluster, optimizer, member_count
):
    codes = [
        (
            await submit_member(api_cluster, f"task{x}", 6000, optimizer=OptimizerSpec(optimizer))
        ).code
        for x in range(member_count + 1)
    ]

    assert codes == ["ok"] * member_count + ["too_large"]


@pytest.mark.parametrize(("optimizer", "code"), [("fedadam", "too_large"), ("fedavgm", "ok")])
async def test_optimizer_whose_state_would_exceed_the_header_limit_is_refused(
    api_cluster, optimizer, code
):
    for index in range(3):
        assert (await submit_member(api_cluster, f"task{index}", 6000)).code == "ok"

    request = {"changes": {"optimizer": {"name": optimizer}}, "from_version": 3}
    assert (await api_cluster.call(routes.UPDATE_TASK, request, task="task0")).code == code


async def test_rejoining_member_counts_toward_the_header_limit(api_cluster):
    keys = {"optimizer": OptimizerSpec("fedadam"), "merge_size": 4}
    for index in range(3):
        assert (await submit_member(api_cluster, f"task{index}", 6000, **keys)).code == "ok"
        if index == 1:
            await api_cluster.call(routes.PAUSE_TASK, task="task1")

    assert (await api_cluster.call(routes.RESUME_TASK, task="task1")).code == "too_large"
