"""A saturated leader serves its links in rotation, and nothing limits the root's frame rate."""

import asyncio
import itertools
from unittest import mock

import pytest

from lomara.coordinator.cells import link


@pytest.mark.parametrize(("frame_seconds", "expected_count"), [(0.0, 0), (1.0, 100)])
async def test_only_costly_frames_wait_for_the_other_links(
    monkeypatch, frame_seconds, expected_count
):
    cpu_times = itertools.count(0.0, frame_seconds)
    monkeypatch.setattr("time.thread_time", lambda: next(cpu_times))
    term = mock.Mock(cell_links={}, wait_for_capacity=mock.AsyncMock())
    term.submit = lambda function, wake=True: function(term.controller)
    receive = mock.AsyncMock(side_effect=[*[b"frame"] * 100, ConnectionResetError])

    with pytest.raises(ConnectionResetError):
        await link.serve_cell_link(term, 0, mock.Mock(), receive)
    await asyncio.sleep(0)

    assert term.controller.cells.receive.call_count == 100
    assert term.wait_for_capacity.await_count == pytest.approx(expected_count, abs=1)
