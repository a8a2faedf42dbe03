"""A coordinator beside others of an earlier release, which cannot read what it writes."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from lomara.consensus.log import LogTail
from lomara.coordinator import driver
from lomara.coordinator.snapshots import SNAPSHOT_INTERVAL_SECONDS
from lomara.core.commands import AdvanceTime
from lomara.core.state import FORMAT_VERSION
from lomara.leadership.formats import encode_batch
from lomara.protocol.spec_encoding import convert_to_table
from lomara.protocol.tasks import TaskSpec


@pytest.mark.parametrize("format_version", [1, 2, FORMAT_VERSION])
async def test_follower_leaves_takeovers_and_snapshots_to_an_earlier_release(
    format_version, monkeypatch
):
    monkeypatch.setattr(driver, "UPGRADE_TAKEOVER_DELAY_SECONDS", 3600)
    monkeypatch.setattr(driver.TakeoverTimeout, "get_seconds", lambda *_: 0.0)
    is_current = format_version == FORMAT_VERSION
    commands = [AdvanceTime(SNAPSHOT_INTERVAL_SECONDS)]
    earlier_batch = bytes([format_version]) + msgspec.msgpack.encode(commands)
    batch = encode_batch(commands) if is_current else earlier_batch
    log = mock.AsyncMock()
    log.load.return_value, log.acquire.return_value = (None, 0), False
    log.read.side_effect = lambda index: LogTail(1, "other", 1, [batch][index:])
    config = SimpleNamespace(name="own")
    config.cluster = SimpleNamespace(time_scale=1.0, coordinators=[config])

    task = asyncio.create_task(driver.Driver(config, log).run())
    while log.read.call_count < 5 and not task.done():
        await asyncio.sleep(0.05)
    assert task.cancel()

    assert (log.acquire.called, log.save_snapshot.called) == (is_current, is_current)


def test_spec_has_a_later_key_only_if_it_is_set():
    keys = {"name": "task", "tenant": "tenant", "dataset": "data", "min_updates": 1}
    keys |= {"train_seconds": 1, "round_seconds": 1}
    assert "bundle" not in convert_to_table(TaskSpec(trainer="trainer", **keys))
    spec = TaskSpec(bundle="0" * 64, **keys)
    assert msgspec.json.decode(msgspec.json.encode(convert_to_table(spec)), type=TaskSpec) == spec
