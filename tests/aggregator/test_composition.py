"""The size of a merged job's updates, from the leader's order to its lease."""

from unittest import mock

import numpy as np
import pytest
from support.lease_states import plan_orders
from support.scenario import FAMILY, Scenario

from lomara.aggregator.rounds import RoundAggregator
from lomara.core.leases.lifecycle import find_lease
from lomara.protocol.link import ComposeJob
from lomara.protocol.tensors import get_update_layout, parse_layout, serialize_tensors


@pytest.mark.parametrize("encoding", ["native", "int8"])
async def test_merged_lease_has_the_exact_upload_size(encoding):
    scenario = Scenario()
    for name in ("first", "second"):
        scenario.submit(name, encoding=encoding, **FAMILY)
    context = mock.MagicMock()
    context.link.send_report = scenario.report
    context.compute_threads.run = mock.AsyncMock(side_effect=lambda function, *x: function(*x))
    aggregator = RoundAggregator(context, mock.Mock())
    model = serialize_tensors(dict.fromkeys(["trunk", "head.w"], np.ones(100, np.float32)))
    aggregator._load_model = mock.AsyncMock(return_value=model)
    aggregator._store = mock.AsyncMock(return_value=scenario.create_blob())

    (order,) = (x for x in plan_orders(scenario) if isinstance(x, ComposeJob))
    await aggregator._run_order(order)

    layout = get_update_layout(parse_layout(aggregator._store.call_args.args[0]), encoding)
    assert find_lease(scenario.state, scenario.grant("a", "first")).upload_bytes == layout.size
