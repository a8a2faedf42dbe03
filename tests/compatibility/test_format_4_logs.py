"""At cluster version 4, this release and e8f5b8d compute the same states from each other's logs.

That release wrote release-e8f5b8d/logs.msgpack.xz, so the file must never be regenerated. If a test
here fails, a changed rule or command needs a predicate in core/compatibility.py.
"""

import lzma
import os
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest
from deterministic.invariants import validate_state
from support.releases import extract_release
from support.stored_state import assert_contains

from lomara.core.commands import SetClusterVersion
from lomara.core.state import create_initial_state
from lomara.leadership.controller import Controller
from lomara.leadership.format_headers import extract_payload
from lomara.leadership.formats import decode_batch, decode_snapshot, encode_batch
from lomara.protocol.versions import MAX_CLUSTER_VERSION

DIRECTORY = Path(__file__).with_name("release-e8f5b8d")


def read_logs(path):
    return msgspec.msgpack.decode(lzma.decompress(path.read_bytes()))


def assert_state_equals_snapshot(state, snapshot):
    assert_contains(state, msgspec.msgpack.decode(extract_payload(snapshot))[0])


LOGS = read_logs(DIRECTORY / "logs.msgpack.xz")
each_log = pytest.mark.parametrize(("cell", "batches", "snapshots"), LOGS, ids=range(len(LOGS)))


@each_log
@pytest.mark.parametrize("loads_snapshots", [False, True])
def test_replay_gives_each_stored_state(cell, batches, snapshots, loads_snapshots):
    controller = Controller(create_initial_state(1.0, cell))
    for count, batch in enumerate(batches, start=1):
        controller.replay(decode_batch(batch))
        if count in snapshots:
            assert_state_equals_snapshot(controller.state, snapshots[count])
            if loads_snapshots:
                controller = Controller.load(snapshots[count])


@each_log
def test_replicas_agree_after_the_raise_whichever_snapshot_they_loaded(cell, batches, snapshots):
    replica = Controller(create_initial_state(1.0, cell))
    for count, batch in enumerate(batches, start=1):
        replica.replay(decode_batch(batch))
        if count not in snapshots:
            continue
        leader, follower = Controller.load(snapshots[count]), Controller.load(replica.save())
        leader.start_epoch(leader.state.epoch + 1, "node0")
        leader.apply(SetClusterVersion(MAX_CLUSTER_VERSION))
        for _ in range(3):
            leader.advance(leader.state.time + 1)
            leader.plan()
            follower.replay(decode_batch(encode_batch(leader.take_output()[0])))
            validate_state(leader.state)
        assert follower.state == leader.state


@pytest.mark.slow
def test_release_follows_this_leader_and_loads_its_snapshots(tmp_path):
    def run_script(python_path, *arguments):
        command = [sys.executable, DIRECTORY / "record_logs.py", *arguments]
        subprocess.run(command, env=os.environ | {"PYTHONPATH": str(python_path)}, check=True)

    source, paths = extract_release(tmp_path / "release"), (tmp_path / "own", tmp_path / "earlier")
    run_script(os.pathsep.join(sys.path), "record", "3", paths[0])
    run_script(source, "replay", *paths)

    for (_, _, snapshots), (_, _, expected) in zip(*map(read_logs, paths), strict=True):
        for count, snapshot in snapshots.items():
            assert_state_equals_snapshot(decode_snapshot(snapshot)[0], expected[count])
