"""Logs that release 92ef98a stored replay to the states that it computed.

That release wrote release-92ef98a/logs.msgpack.xz, so the file must never be regenerated. Its logs
have task changes, late and repeated evaluations, outliers, splits and deleted members.
"""

import lzma
from pathlib import Path

import msgspec
import pytest
from support.stored_state import (
    assert_contains,
    encode_frozen_snapshot,
    get_frozen_state,
    replay_earlier_log,
)

from lomara.leadership.controller import Controller
from lomara.leadership.formats import decode_batch, encode_batch

LOGS_PATH = Path(__file__).with_name("release-92ef98a") / "logs.msgpack.xz"
LOGS = msgspec.msgpack.decode(lzma.decompress(LOGS_PATH.read_bytes()))

pytestmark = pytest.mark.parametrize(("batches", "snapshots"), LOGS, ids=range(len(LOGS)))


@pytest.mark.parametrize("source", ["log", "stored_snapshots", "format_3_snapshots"])
def test_replay_gives_each_stored_state(batches, snapshots, source):
    log, index = replay_earlier_log(), 0
    for end_index, snapshot in snapshots.items():
        for batch in batches[index:end_index]:
            log.replay_batch(batch)
        state, index = get_frozen_state(log), end_index
        assert_contains(state, msgspec.msgpack.decode(snapshot[1:])[0])
        if source != "log":
            is_stored = source == "stored_snapshots"
            log.load_snapshot(snapshot if is_stored else encode_frozen_snapshot(state))


def test_replicas_agree_after_an_upgrade_whichever_snapshot_they_loaded(batches, snapshots):
    follower = Controller.load(replay_earlier_log(None, batches).create_snapshot())
    leader = Controller.load(snapshots[len(batches)])

    leader.start_epoch(leader.state.epoch + 1, "node0")
    for _ in range(10):
        leader.advance(leader.state.time + 1)
        leader.plan()
        follower.replay(decode_batch(encode_batch(leader.take_output()[0])))

    assert follower.state == leader.state
