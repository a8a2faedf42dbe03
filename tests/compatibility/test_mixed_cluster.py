"""A coordinator beside others of an earlier release, which cannot read what it writes."""

import asyncio
import time
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from lomara.consensus.log import LogTail
from lomara.coordinator.api import transfers
from lomara.coordinator.api.operations.blobs import StorageTargets
from lomara.coordinator.replication import driver, upgrade
from lomara.coordinator.replication.leader_probe import PortState
from lomara.coordinator.replication.snapshots import SNAPSHOT_INTERVAL_SECONDS
from lomara.core.commands import AdvanceTime
from lomara.core.state import FORMAT_VERSION
from lomara.leadership.format_headers import add_header
from lomara.protocol.spec_encoding import convert_to_table
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.timing import TimingConfig


async def find_closed_port(name):
    return PortState.CLOSED


@pytest.mark.parametrize("format_version", [1, 2, 3, FORMAT_VERSION])
async def test_follower_leaves_takeovers_and_snapshots_to_an_earlier_release(
    format_version, monkeypatch
):
    monkeypatch.setattr(driver.TakeoverTimeout, "get_seconds", lambda *_: 0.0)
    is_current = format_version == FORMAT_VERSION
    commands = [AdvanceTime(SNAPSHOT_INTERVAL_SECONDS)]
    payload = msgspec.msgpack.encode(commands)
    has_checksum = format_version >= 3
    batch = (
        add_header(format_version, payload) if has_checksum else bytes([format_version]) + payload
    )
    log = mock.AsyncMock()
    log.load.return_value, log.acquire.return_value = (None, 0), False
    log.read.side_effect = lambda index: LogTail(1, "other", 1, [batch][index:])
    config = SimpleNamespace(name="own", cell=0, timing=TimingConfig())
    config.cluster = SimpleNamespace(time_scale=1.0, cell_count=1, coordinators=[config])

    task = asyncio.create_task(driver.Driver(config, log, check_coordinator=find_closed_port).run())
    while log.read.call_count < 5 and not task.done():
        await asyncio.sleep(0.05)
    assert task.cancel()

    assert (log.acquire.called, log.save_snapshot.called) == (is_current, is_current)


def create_follower(peer_versions):
    """Return a driver and its log, whose leader wrote one batch of format 2 and is silent."""
    batch = b"\2" + msgspec.msgpack.encode([AdvanceTime(3 * SNAPSHOT_INTERVAL_SECONDS)])
    log = mock.AsyncMock()
    log.load.return_value, log.acquire.return_value = (None, 0), False
    log.read.side_effect = lambda index: LogTail(1, "other", 1, [batch][index:])
    config = SimpleNamespace(name="own", cell=0, timing=TimingConfig())
    config.cluster = SimpleNamespace(time_scale=1.0, cell_count=1, coordinators=[config] * 3)
    follower = driver.Driver(config, log, check_coordinator=find_closed_port)
    versions = {f"node{index}": x for index, x in enumerate([FORMAT_VERSION, *peer_versions])}
    follower.upgrade.probe_format_versions = mock.AsyncMock(return_value=versions)
    return follower, log


@pytest.mark.parametrize(
    ("peer_versions", "timeout", "expects_takeover"),
    [
        ([], 3600, False),
        ([2], 3600, False),
        ([FORMAT_VERSION, 2], 3600, False),
        ([FORMAT_VERSION], 3600, True),
        ([FORMAT_VERSION, 3], 0, False),
        ([], 0, True),  # The sole survivor of a forced recovery.
    ],
)
async def test_upgraded_follower_leads_only_when_no_earlier_release_can(
    peer_versions, timeout, expects_takeover, monkeypatch, caplog
):
    monkeypatch.setattr(TimingConfig, "quorum_recovery_seconds", 0)
    monkeypatch.setattr(upgrade, "UNANSWERED_PROBE_TIMEOUT_SECONDS", timeout)
    monkeypatch.setattr(driver.TakeoverTimeout, "get_seconds", lambda *_: 0.0)
    follower, log = create_follower(peer_versions)
    clock = SimpleNamespace(
        monotonic=lambda: time.monotonic() + 86_400, thread_time=time.thread_time
    )
    monkeypatch.setattr(driver, "time", clock)

    task = asyncio.create_task(follower.run())
    while log.read.call_count < 5 and not task.done():
        await asyncio.sleep(0.05)
    assert task.cancel()

    assert (log.acquire.called, log.save_snapshot.called) == (expects_takeover, False)
    if min(peer_versions, default=FORMAT_VERSION) < FORMAT_VERSION:
        assert f"runs on node node{len(peer_versions)}." in caplog.text


def test_spec_has_a_later_key_only_if_it_is_set():
    keys = {"name": "task", "tenant": "tenant", "dataset": "data", "min_updates": 1}
    keys |= {"train_seconds": 1, "round_seconds": 1}
    assert "bundle" not in convert_to_table(TaskSpec(trainer="trainer", **keys))
    spec = TaskSpec(bundle="0" * 64, **keys)
    assert msgspec.json.decode(msgspec.json.encode(convert_to_table(spec)), type=TaskSpec) == spec


async def test_follower_sends_the_spec_that_the_first_release_needs_for_storage(monkeypatch):
    keys = {"name": "task", "tenant": "tenant", "dataset": "data", "trainer": "trainer"}
    spec = TaskSpec(**keys, min_updates=1, train_seconds=1, round_seconds=1)
    forwarder = mock.AsyncMock()
    forwarder.call_leader.return_value = msgspec.json.encode(StorageTargets(1.0, 2, []))
    monkeypatch.setattr(transfers, "BlobPeers", lambda _: mock.Mock(store=mock.AsyncMock()))
    handlers = transfers.BlobTransfers(forwarder=forwarder, node=None, check_download=None)

    await handlers._store_model(None, spec, safetensors.numpy.save({"weight": np.ones(4)}))
    handlers.close()

    (envelope,) = forwarder.call_leader.call_args.args
    assert msgspec.json.decode(envelope.body, type=TaskSpec) == spec
