"""The held sums and the tickets that commit 9d0441e stored."""

import base64
import tarfile

import msgspec
import pytest
from deterministic.invariants import validate_state
from support.stored_state import FORMAT_3_ARCHIVE_PATH, get_frozen_state, replay_format_3_log

from lomara.aggregator.tickets import _decode_payload
from lomara.core import commands
from lomara.gateway.update_store import UpdateRecord
from lomara.leadership.controller import Controller


def convert_job(name):
    log = replay_format_3_log()
    assert len(get_frozen_state(log).jobs[name].open_round.held_sums) == 1
    state = log.replica.convert_state()[0]
    validate_state(state)
    return state.jobs[name]


def test_held_sum_within_the_default_ratio_gets_its_full_weight():
    job = convert_job("large")

    entries = job.open_round.entries
    assert [entry.weight for entry in entries] == [entry.sample_count for entry in entries]
    assert job.open_round.total_weight == sum(entry.sample_count for entry in entries)
    assert {item.scale for item in job.open_round.sums} == {1.0}
    assert (job.open_round.boxes, job.invalid_boxes) == ({"a", "c"}, set())


def test_held_outlier_stays_listed_with_a_negligible_weight():
    job = convert_job("outlier")

    current = job.open_round
    (outlier,) = (entry for entry in current.entries if entry.is_outlier)
    assert outlier.weight == pytest.approx(current.sums[-1].scale * outlier.sample_count)
    assert outlier.weight * 3e6 < 1e-3 * current.total_weight
    assert current.total_weight == sum(x.sample_count for x in current.entries if x is not outlier)
    assert (current.boxes, job.invalid_boxes) == ({"a", "c"}, {"c"})
    assert 0 < job.norms.median_norm < 100


def test_held_outlier_does_not_count_toward_a_sites_min_boxes():
    log = replay_format_3_log()
    get_frozen_state(log).jobs["outlier"].open_round.min_box_count = 3

    assert log.replica.convert_state()[0].jobs["outlier"].open_round.boxes == {"a"}


@pytest.mark.parametrize(("min_box_count", "expected_boxes"), [(0, {"a", "c"}), (2, {"a"})])
def test_recovery_counts_a_held_outlier_as_the_migration_did(min_box_count, expected_boxes):
    log = replay_format_3_log()
    get_frozen_state(log).jobs["outlier"].open_round.min_box_count = min_box_count
    controller = Controller.load(log.create_snapshot())
    state = controller.state
    controller.start_epoch(state.epoch + 1, "node0")
    job = state.jobs["outlier"]
    job.optimizer_state_id = state.jobs["large"].model_id  # Any blob can be the lost input.
    state.blobs[job.optimizer_state_id].reference_count += 1
    controller.apply(commands.SetUnreadableBlobs([job.optimizer_state_id], []))

    controller.apply(commands.RecoverTask("outlier"))

    assert job.optimizer_state_id is None
    assert (job.sealed_round or job.open_round).boxes == expected_boxes
    assert job.contributors == {"a", "c"}
    validate_state(state)


def test_ticket_that_a_gateway_stored_gets_a_limit():
    with tarfile.open(FORMAT_3_ARCHIVE_PATH) as archive:
        (name,) = (x for x in archive.getnames() if "/held" in x and x.endswith(".json"))
        record = msgspec.json.decode(archive.extractfile(name).read(), type=UpdateRecord)
    text = record.upload.ticket

    ticket = _decode_payload(base64.urlsafe_b64decode(text.partition(".")[0]), text)

    assert (ticket.lease, ticket.tasks) == (record.lease, ("pooled",))
    assert 10 < ticket.limits.compute_norm_limit(10**15) < 1000
