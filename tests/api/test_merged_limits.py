"""What is checked of a whole merged job, whose members each pass alone."""

import numpy as np
import pytest

from lomara.aggregation.blocks import SUM_METADATA
from lomara.aggregation.composition import compose_model
from lomara.aggregation.optimizers import aggregate_round
from lomara.coordinator.api import stalls
from lomara.core.tasks import spec_limits
from lomara.protocol import link, routes
from lomara.protocol.tasks import Member, OptimizerSpec
from lomara.protocol.tensors import serialize_tensors, view_tensors
from lomara.protocol.tensors.layout import get_header_size
from lomara.testing.api_cluster import AGGREGATORS, create_spec, wait_until

pytestmark = pytest.mark.slow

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


async def submit_family_near_limit(cluster, monkeypatch, optimizer, excess_bytes):
    """Set the limit excess_bytes below the family's largest header, and return the last code."""
    tensors = {"trunk": np.zeros(4, np.float32)}
    for index in range(50):
        for name in ("weight", "bias", "running_mean", "running_var"):
            tensors[f"head.{index}.{name}"] = np.ones(8, np.float32)
        tensors[f"head.{index}.num_batches_tracked"] = np.zeros((), np.int64)
    model, optimizer = bytes(serialize_tensors(tensors)), OptimizerSpec(optimizer)
    members = [Member(name, FAMILY["head_tensors"]) for name in "abc"]
    merged = compose_model([model] * len(members), members)
    deltas = {name: np.zeros(x.shape, np.float32) for name, x in view_tensors(merged).items()}
    total = serialize_tensors(deltas, SUM_METADATA)
    state = aggregate_round(merged, total, 1.0, optimizer, members=members).optimizer_state
    header_bytes = max(get_header_size(merged), get_header_size(state or merged))
    monkeypatch.setattr(spec_limits, "MAX_MERGED_HEADER_BYTES", header_bytes - excess_bytes)
    for member in members:
        reply = await cluster.submit(create_spec(member.task, optimizer=optimizer, **FAMILY), model)
    return reply.code


@pytest.mark.parametrize("optimizer", ["fedavg", "fedavgm", "fedadam"])
async def test_family_whose_headers_just_fit_is_accepted(api_cluster, monkeypatch, optimizer):
    assert await submit_family_near_limit(api_cluster, monkeypatch, optimizer, 0) == "ok"


async def test_family_just_over_the_header_limit_is_refused(api_cluster, monkeypatch):
    code = await submit_family_near_limit(api_cluster, monkeypatch, "fedadam", 1500)

    assert code == "too_large"


@pytest.mark.slow
async def test_accepted_family_merges_though_its_offsets_exceed_the_limit(api_cluster):
    members, head_count = [Member(name, FAMILY["head_tensors"]) for name in "abcde"], 6430
    for member in members:
        assert (await submit_member(api_cluster, member.task, head_count)).code == "ok"

    merged = compose_model([create_member_model(head_count)] * len(members), members)

    assert get_header_size(merged) > 16 * 2**20
    assert len(view_tensors(merged)) == len(members) * head_count + 1


@pytest.mark.slow
async def test_module_metadata_counts_toward_the_header_limit(api_cluster):
    tensors = {name: np.zeros(1, np.float32) for name in ("trunk", "head")}
    model = bytes(serialize_tensors(tensors, {"lomara.modules": "x" * 3_500_000}))

    replies = [await api_cluster.submit(create_spec(name, **FAMILY), model) for name in "abcde"]

    assert [reply.code for reply in replies] == ["ok"] * 4 + ["too_large"]


async def test_stall_names_the_error_of_the_last_composition(api_cluster, monkeypatch):
    monkeypatch.setattr(stalls, "MAX_AGGREGATION_SECONDS", -1.0)
    for name in "ab":
        await submit_member(api_cluster, name)
    job, controller = api_cluster.get_job("a"), api_cluster.drivers[api_cluster.leader].controller
    assignments = controller._dispatcher._assignments
    await wait_until(lambda: job.name in assignments and assignments[job.name].final_round_id)
    assignment = assignments[job.name]

    for node in AGGREGATORS:
        api_cluster.report(link.OrderFailed(job.open_round.id, "the header is too long"), node=node)
    await wait_until(lambda: assignment.failed_workers)

    reply = await api_cluster.call(routes.GET_TASK, task="a")
    assert reply.json["stall"].endswith("; the last attempt failed: the header is too long")
