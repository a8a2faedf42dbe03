"""The stored logs of commit 9d0441e replay as they did there, and convert equally everywhere."""

import lzma
import os
import subprocess
import sys

import msgspec
import pytest
from deterministic.invariants import validate_state
from support.stored_state import (
    FORMAT_3_ARCHIVE_PATH,
    assert_contains,
    encode_frozen_snapshot,
    get_frozen_state,
    read_format_3_file,
    replay_earlier_log,
    replay_format_3_log,
)

from lomara.leadership.controller import Controller
from lomara.leadership.format_headers import extract_payload
from lomara.leadership.formats import decode_batch, decode_snapshot, encode_batch

# The output of release-9d0441e/record_logs.py. The variable selects one with more logs.
LOGS_PATH = os.environ.get("LOMARA_LOGS_PATH", FORMAT_3_ARCHIVE_PATH.with_name("logs.msgpack.xz"))
with lzma.open(LOGS_PATH) as file:
    LOGS = msgspec.msgpack.decode(file.read())
for_each_log = pytest.mark.parametrize(("batches", "snapshots"), LOGS, ids=range(len(LOGS)))

# Writes the converted form of each snapshot in its input.
CONVERT_SNAPSHOTS = """
import sys, msgspec
from lomara.leadership.formats import decode_snapshot, encode_snapshot
snapshots = msgspec.msgpack.decode(sys.stdin.buffer.read())
converted = [encode_snapshot(*decode_snapshot(snapshot)) for snapshot in snapshots]
sys.stdout.buffer.write(msgspec.msgpack.encode(converted))
"""


def assert_equals_snapshot(log, snapshot):
    assert_contains(get_frozen_state(log), msgspec.msgpack.decode(extract_payload(snapshot))[0])


def list_waiting_leases(state, task):
    job = state.jobs[task.job]
    rounds = filter(None, (job.sealed_round, job.open_round))
    return [entry.lease for current in rounds for entry in current.entries]


def list_stored_versions(task):
    versions = (*task.kept_versions, *task.versions)
    return [(x.number, x.digest, x.model_id, x.manifest_id, x.update_count) for x in versions]


def convert_to_ordered_form(value):
    """Return a value whose equality also covers the order of each dictionary."""
    if isinstance(value, msgspec.Struct):
        value = msgspec.structs.astuple(value)
    if isinstance(value, dict):
        value = list(value.items())
    return list(map(convert_to_ordered_form, value)) if isinstance(value, list | tuple) else value


@for_each_log
def test_replay_gives_each_state_of_the_release(batches, snapshots):
    log = replay_earlier_log()
    for count, batch in enumerate(batches, start=1):
        log.replay_batch(batch)
        if count in snapshots:
            assert_equals_snapshot(log, snapshots[count])


def test_replay_of_a_real_cluster_gives_the_state_of_the_release():
    _, _, expected = msgspec.msgpack.decode(read_format_3_file("log.msgpack"))

    assert_equals_snapshot(replay_format_3_log(), expected)


@for_each_log
def test_conversion_keeps_every_version_and_acknowledged_update(batches, snapshots):
    for snapshot in snapshots.values():
        earlier_state = get_frozen_state(replay_earlier_log(snapshot))

        state, _ = decode_snapshot(snapshot)

        validate_state(state)
        for task, earlier in zip(state.tasks.values(), earlier_state.tasks.values(), strict=True):
            assert list_stored_versions(task) == list_stored_versions(earlier)
            assert list_waiting_leases(state, task) == list_waiting_leases(earlier_state, earlier)


@for_each_log
def test_replicas_agree_whichever_snapshot_they_loaded(batches, snapshots):
    follower = Controller.load(replay_earlier_log(None, batches).create_snapshot())
    index = list(snapshots)[len(snapshots) // 2]
    log = replay_earlier_log(snapshots[index], batches[index:])
    leader = Controller.load(log.create_snapshot())

    leader.start_epoch(leader.state.epoch + 1, "node0")
    for _ in range(10):
        leader.advance(leader.state.time + 10)
        leader.plan()
        follower.replay(decode_batch(encode_batch(leader.take_output()[0])))

    assert convert_to_ordered_form(follower.state) == convert_to_ordered_form(leader.state)
    assert leader.scheduler_guard.failure_count == 0
    validate_state(leader.state)


@pytest.mark.slow
@pytest.mark.parametrize("hash_seed", ["1", "2"])
def test_another_process_converts_to_the_same_state(hash_seed):
    snapshots = [snapshot for _, stored in LOGS for snapshot in stored.values()]
    snapshots.append(encode_frozen_snapshot(get_frozen_state(replay_format_3_log())))

    output = subprocess.check_output(
        [sys.executable, "-c", CONVERT_SNAPSHOTS],
        input=msgspec.msgpack.encode(snapshots),
        env=os.environ | {"PYTHONHASHSEED": hash_seed},
    )

    for pair in zip(snapshots, msgspec.msgpack.decode(output), strict=True):
        expected, actual = (convert_to_ordered_form(decode_snapshot(x)) for x in pair)
        assert actual == expected


def test_conversion_leaves_the_earlier_log_able_to_continue():
    log = replay_format_3_log()

    log.create_snapshot()

    assert get_frozen_state(log) == get_frozen_state(replay_format_3_log())


def test_share_windows_survive_the_batches_after_the_snapshot():
    snapshot, _, _ = msgspec.msgpack.decode(read_format_3_file("log.msgpack"))
    before, after = map(Controller.load, (snapshot, replay_format_3_log().create_snapshot()))

    for name in ("large", "batchnorm", "left"):
        seconds = before.explain_share(name).window_device_seconds
        assert 0 < seconds < after.explain_share(name).window_device_seconds
