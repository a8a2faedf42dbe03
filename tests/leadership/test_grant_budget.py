"""Grants with large settings leave at a rate that a worker can encode and send."""

import pytest
from msgspec.structs import replace
from support.leader import Leader

from lomara.core.commands import ChangeTask, SubmitTask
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
