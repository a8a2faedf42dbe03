"""A cell's frames count toward the bounds of the leader's batch."""

import asyncio
from unittest import mock

import pytest

from lomara.coordinator.cells import link
from lomara.coordinator.replication.admission import Flow, Priority


async def test_each_frame_is_admitted_in_the_flow_of_its_cell():
    term = mock.Mock(cell_links={}, wait_for_capacity=mock.AsyncMock())
    term.submit = lambda function, wake=True: function(term.controller)
    receive = mock.AsyncMock(side_effect=[*[b"frame"] * 100, ConnectionResetError])

    with pytest.raises(ConnectionResetError):
        await link.serve_cell_link(term, 0, mock.Mock(), receive)
    await asyncio.sleep(0)

    assert term.controller.cells.receive.call_count == 100
    expected_call = mock.call(Flow(Priority.REPORTS, "cell 0"), len(b"frame"))
    assert term.wait_for_capacity.await_args_list == [expected_call] * 100
