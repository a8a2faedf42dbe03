"""Grants with large settings leave at a rate that a worker can encode and send."""

import pytest
from msgspec.structs import replace
from support.leader import Leader

from lomara.core.commands import ChangeTask, SubmitTask
from lomara.leadership.grant_budget import MAX_BYTES_PER_SECOND
from lomara.protocol import link
from lomara.protocol.tasks import ModelInfo
from lomara.protocol.values import Blob

BOX_COUNT = 100


def count_grants(leader, seconds):
    return sum(len(order.leases) for order in leader.collect_orders(link.GrantLeases, seconds))


@pytest.mark.parametrize(("config_bytes", "max_first_count"), [(100, BOX_COUNT), (10**6, 40)])
def test_large_config_spreads_a_burst_of_grants(config_bytes, max_first_count):
    leader = Leader()
    state = leader.controller.state
    spec = replace(state.tasks["task"].spec, name="large", config={"text": "x" * config_bytes})
    leader.controller.apply(ChangeTask("task", "cancel"))
    model = Blob("0-large", "digest", 1000, ["a", "b"])
    leader.controller.apply(SubmitTask(spec, ModelInfo(1000, 250, 1.0), model))
    for index in range(BOX_COUNT):
        leader.join_box(f"box-{index}")

    counts = [count_grants(leader, 0.25) for _ in range(40)]

    assert max_first_count / 2 < max(counts) <= max_first_count
    assert sum(counts) == BOX_COUNT


def create_leader_with_configs(config_sizes, box_count, keys_by_task=None):
    leader = Leader()
    spec = leader.controller.state.tasks["task"].spec
    leader.controller.apply(ChangeTask("task", "cancel"))
    for name, size in config_sizes.items():
        keys = (keys_by_task or {}).get(name, {})
        task_spec = replace(spec, name=name, tenant=name, config={"text": "x" * size}, **keys)
        model = Blob(f"0-{name}", "digest", 1000, ["a", "b"])
        leader.controller.apply(SubmitTask(task_spec, ModelInfo(1000, 250, 1.0), model))
    for index in range(box_count):
        leader.join_box(f"box-{index}")
    return leader


def count_first_leases(config_sizes):
    leader = create_leader_with_configs(config_sizes, 400)
    count_grants(leader, 3)
    return {name: leader.controller.state.tasks[name].running_count for name in config_sizes}


@pytest.mark.parametrize("large_count", [1, 12])
def test_large_configs_leave_budget_for_a_smaller_one(large_count):
    large_sizes = {f"large-{index}": 3 * 10**6 for index in range(large_count)}
    expected_count = count_first_leases(large_sizes | {"small": 100})["small"]
    sizes = large_sizes | {"small": 20_000}

    counts = count_first_leases(sizes)

    assert counts["small"] >= expected_count > 50
    granted_bytes = sum(counts[name] * size for name, size in sizes.items())
    assert 2 * MAX_BYTES_PER_SECOND < granted_bytes < 4 * MAX_BYTES_PER_SECOND + 3 * 10**6


def test_share_names_the_budget_as_its_limit():
    leader = create_leader_with_configs({"large": 3 * 10**6}, BOX_COUNT)

    count_grants(leader, 3)
    assert "`config`" in leader.controller.explain_share("large").reason
    count_grants(leader, 10)
    assert "`config`" not in leader.controller.explain_share("large").reason


def test_no_box_stays_idle_for_a_job_without_budget():
    keys_by_task = {
        "large": {"train_seconds": 3, "round_seconds": 5, "max_staleness": 100},
        "other": {"train_seconds": 30, "round_seconds": 30, "max_staleness": 100},
    }
    leader = create_leader_with_configs({"large": 3 * 10**6, "other": 100}, 0, keys_by_task)

    for batch_index in range(7):
        for index in range(BOX_COUNT):
            leader.join_box(f"box-{batch_index}-{index}")
        assert count_grants(leader, 1) == BOX_COUNT
