"""A leader that is cut off from some aggregators, while the others suffice to store blobs."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest

from lomara.coordinator import isolation
from lomara.core.blobs import add_blob
from lomara.core.state import ClusterState
from lomara.protocol.values import Blob

CHECK_COUNT = 40


@pytest.mark.parametrize(
    ("holders", "unlinked_nodes", "expected_count"),
    [
        ("cd", "cd", 3),  # After 5, 15 and 35 checks.
        ("cd", "d", 3),
        ("cd", "", 0),
        ("cd", "e", 0),
        ("bc", "cd", 0),
        ("", "cd", 0),
    ],
)
async def test_leader_resigns_if_only_a_follower_reaches_a_blob(
    monkeypatch, holders, unlinked_nodes, expected_count
):
    state = ClusterState(copy_count=2, time_scale=1.0)
    add_blob(state, Blob("1-a", "", 1, list(holders)))
    driver = mock.Mock(is_leader=True, controller=SimpleNamespace(state=state))
    sleep = mock.AsyncMock(side_effect=[*[None] * CHECK_COUNT, asyncio.CancelledError])
    monkeypatch.setattr(isolation, "asyncio", SimpleNamespace(sleep=sleep))
    monkeypatch.setattr(isolation, "_find_storage_nodes", lambda _: {"a", "b"})
    list_unlinked_nodes = mock.AsyncMock(return_value=[(), tuple(unlinked_nodes)])

    with contextlib.suppress(asyncio.CancelledError):
        await isolation.resign_when_isolated(driver, list_unlinked_nodes)

    assert driver.resign.call_count == expected_count
