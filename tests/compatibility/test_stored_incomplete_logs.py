"""A cluster starts from a log of release 92ef98a that lacks a frame with a publication.

That release wrote release-92ef98a/incomplete-logs.msgpack.xz, and cannot replay it. The logs with
an even index lack only the publication. The others may also lack releases, sums and joins.
"""

import lzma
from pathlib import Path

import msgspec
import pytest
from deterministic.invariants import validate_state
from support.stored_state import (
    encode_frozen_snapshot,
    get_frozen_state,
    replay_earlier_log,
)

from lomara.core.state import LOST_DIGEST
from lomara.leadership.controller import Controller
from lomara.leadership.formats import decode_snapshot
from lomara.protocol.link import Inventory
from lomara.protocol.values import create_blob_id

LOGS_PATH = Path(__file__).with_name("release-92ef98a") / "incomplete-logs.msgpack.xz"
LOGS = msgspec.msgpack.decode(lzma.decompress(LOGS_PATH.read_bytes()))


def start_controller(batches, snapshot_interval=None):
    log = replay_earlier_log()
    for index, batch in enumerate(batches):
        log.replay_batch(batch)
        if snapshot_interval and index % snapshot_interval == 0:
            log.load_snapshot(encode_frozen_snapshot(get_frozen_state(log)))
    controller = Controller.load(log.create_snapshot())
    controller.start_epoch(2, "node1")
    return controller


def start_leader(batches, snapshot_interval=None):
    return start_controller(batches, snapshot_interval).state


def list_pending_leases(state, name):
    job = state.jobs[state.tasks[name].job]
    rounds = filter(None, (job.sealed_round, job.open_round))
    return [entry.lease for current in rounds for entry in current.entries]


@pytest.mark.parametrize(("batches", "snapshot"), LOGS, ids=range(len(LOGS)))
def test_every_version_keeps_its_number_and_every_logged_one_its_model(batches, snapshot):
    state, expected_state = start_leader(batches), decode_snapshot(snapshot)[0]

    for name, task in expected_state.tasks.items():
        pairs = list(zip(state.tasks[name].versions, task.versions, strict=True))
        logged_pairs = [pair for pair in pairs if pair[0].digest != LOST_DIGEST]
        assert len(logged_pairs) >= len(pairs) - 1
        for actual, expected in logged_pairs:
            for key in ("number", "digest", "model_id", "manifest_id"):
                assert getattr(actual, key) == getattr(expected, key)
    for name, box in state.boxes.items():
        assert box.next_sequence == expected_state.boxes[name].next_sequence
    for job in state.jobs.values():
        if job.demand != "none":
            assert job.model_id in expected_state.blobs
    assert start_leader(batches, snapshot_interval=3) == state


@pytest.mark.parametrize(("batches", "snapshot"), LOGS[::2], ids=range(0, len(LOGS), 2))
def test_log_that_lacks_only_the_publication_keeps_every_update(batches, snapshot):
    state, expected_state = start_leader(batches), decode_snapshot(snapshot)[0]

    validate_state(state)
    for name, task in expected_state.tasks.items():
        assert state.tasks[name].acknowledged_count == task.acknowledged_count
        assert list_pending_leases(state, name) == list_pending_leases(expected_state, name)


def test_files_of_an_unlogged_version_are_kept_and_named():
    batches, snapshot = LOGS[0]
    controller, version = (
        start_controller(batches),
        decode_snapshot(snapshot)[0].tasks["a"].versions[2],
    )
    state, inventories = controller.state, controller.inventories
    state.blob_horizon = state.time + 1000
    orphan_id = create_blob_id(state.time + 500, "orphan")
    inventory = Inventory(state.time, [version.model_id, version.manifest_id, orphan_id])
    controller._context.deleted_blob_ids.clear()

    inventories.compare_inventory("node0", inventory)

    assert controller._context.deleted_blob_ids == [orphan_id]
    (advice,) = inventories.describe_unlogged_versions([state.tasks["a"]])
    assert all(text in advice for text in ("version 2 of task a", version.model_id, "node0"))
    assert inventories.describe_unlogged_versions([]) == []


def test_unlogged_version_is_marked_as_lost():
    """Only the missing frame had the version's blobs."""
    assert start_leader(LOGS[0][0]).tasks["a"].versions[2].digest == LOST_DIGEST
