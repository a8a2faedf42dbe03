"""Today's code opens the log and the snapshot that release 0.1.0 (commit 9ae4dd6) stored.

That release wrote both files of release-0.1.0/, so they must never be regenerated:

- etcd.msgpack has every etcd key and value. The snapshot has a merged job, a sealed round and
  running leases. The batches after it have every type of command and of logged report.
- expected.json has the state in the snapshot, the state after the last batch, and each task's
  slot-seconds in the window of the saved scheduler.
"""

import asyncio
import json
from pathlib import Path

import msgspec
import pytest
from deterministic.invariants import validate_state
from support.etcd import read_batches, run_etcd_cluster
from support.stored_state import (
    assert_contains,
    get_frozen_state,
    replay_earlier_log,
)

from lomara.consensus.endpoints import create_etcd_client
from lomara.consensus.messages import put_key
from lomara.leadership.controller import Controller

RELEASE_DIRECTORY = Path(__file__).with_name("release-0.1.0")
EXPECTED = json.loads((RELEASE_DIRECTORY / "expected.json").read_bytes())


async def restore_and_read_log(etcd):
    values = msgspec.msgpack.decode((RELEASE_DIRECTORY / "etcd.msgpack").read_bytes())
    async with create_etcd_client(etcd.get_config("node0")) as client:
        for key, value in values.items():
            await client.write([], [put_key(key, value)], timeout=30)
    async with etcd.open_log("node0") as log:
        snapshot, index = await log.load()
        return snapshot, index, await read_batches(log)


@pytest.fixture(scope="module")
def stored_log(tmp_path_factory):
    """The snapshot, the number of batches that it covers, and all batches."""
    with run_etcd_cluster(tmp_path_factory.mktemp("etcd"), 1) as etcd:
        return asyncio.run(restore_and_read_log(etcd))


def test_snapshot_keeps_the_state_and_the_share_windows(stored_log):
    controller = Controller.load(stored_log[0])

    assert_contains(get_frozen_state(replay_earlier_log(stored_log[0])), EXPECTED["snapshot"])
    for name, expected_seconds in EXPECTED["windows"].items():
        share = controller.explain_share(name)
        seconds = [share.window_device_seconds, share.window_entitled_seconds]
        assert seconds == pytest.approx(expected_seconds)


def test_batches_after_the_snapshot_replay_to_the_same_state(stored_log):
    snapshot, index, batches = stored_log
    log = replay_earlier_log(snapshot, batches[index:])

    assert_contains(get_frozen_state(log), EXPECTED["replayed"])
    validate_state(Controller.load(log.create_snapshot()).state)


def test_leader_continues_from_the_snapshot(stored_log):
    controller = Controller.load(stored_log[0])
    state = controller.state
    controller.start_epoch(state.epoch + 1, "node0")
    for _ in range(20):
        controller.advance(state.time + 0.1)
        controller.plan()

    validate_state(state)
    assert Controller.load(controller.save()).state == state
