"""Logs that release 92ef98a stored replay to the states that it computed.

That release wrote release-92ef98a/logs.msgpack.xz, so the file must never be regenerated. Its logs
have task changes, late and repeated evaluations, outliers, splits and deleted members.
"""

import lzma
from pathlib import Path

import msgspec
import pytest
from support.stored_state import assert_contains

from lomara.core.state import FORMAT_VERSION, ClusterState
from lomara.leadership.controller import Controller
from lomara.leadership.formats import decode_batch, encode_batch, get_format_version

LOGS_PATH = Path(__file__).with_name("release-92ef98a") / "logs.msgpack.xz"
LOGS = msgspec.msgpack.decode(lzma.decompress(LOGS_PATH.read_bytes()))

pytestmark = pytest.mark.parametrize(("batches", "snapshots"), LOGS, ids=range(len(LOGS)))


def replay_batches(controller, batches):
    for batch in batches:
        controller.replay(decode_batch(batch), get_format_version(batch))


@pytest.mark.parametrize("source", ["log", "stored_snapshots", "new_snapshots"])
def test_replay_gives_each_stored_state(batches, snapshots, source):
    controller, index = Controller(ClusterState(copy_count=1)), 0
    for end_index, snapshot in snapshots.items():
        replay_batches(controller, batches[index:end_index])
        assert_contains(controller.state, msgspec.msgpack.decode(snapshot[1:])[0])
        index = end_index
        if source != "log":
            is_stored = source == "stored_snapshots"
            controller = Controller.load(snapshot if is_stored else controller.save())


def test_replicas_agree_after_an_upgrade_whichever_snapshot_they_loaded(batches, snapshots):
    follower = Controller(ClusterState(copy_count=1))
    replay_batches(follower, batches)
    leader = Controller.load(snapshots[len(batches)])

    leader.start_epoch(leader.state.epoch + 1, "node0")
    for _ in range(10):
        leader.advance(leader.state.time + 1)
        leader.plan()
        replay_batches(follower, [encode_batch(leader.take_output()[0])])

    assert leader.state.format_version == FORMAT_VERSION
    assert follower.state == leader.state
