"""A round with large parts, whose entries the root does not unpack."""

import math

import msgspec
import pytest
from msgspec.structs import replace
from support.cells import Cells

from lomara.core import commands
from lomara.core.rounds import packed_parts
from lomara.core.tasks.recovery import plan_recovery
from lomara.leadership.round_orders import create_aggregation
from lomara.protocol import link
from lomara.protocol.box import PrivacyRules, Release
from lomara.protocol.manifests import encode_manifests
from lomara.protocol.tasks import OptimizerSpec

BOX_COUNT = 24


@pytest.fixture(autouse=True)
def pack_small_parts(monkeypatch):
    monkeypatch.setattr(packed_parts, "MIN_PACKED_ENTRY_COUNT", 8)


def list_boxes(cell, box_count=BOX_COUNT):
    return [f"{cell.site}-box-{index}" for index in range(box_count)]


def create_cells(box_count=BOX_COUNT, **keys):
    cells = Cells()
    for cell in cells.cells:
        for box in list_boxes(cell, box_count):
            cell.join(box)
    cells.submit(**keys)
    return cells


def store_updates(cell, leases, first_sample_count=1):
    """The sample counts differ, and stay within the limit of a task without a median."""
    for lease in leases:
        cell.report(link.BoxSent(Release(lease, "uploaded")))
    counts = [first_sample_count, *(1 + index % 7 for index in range(1, len(leases)))]
    updates = [link.Update(x, n, n, 1.0, {}) for x, n in zip(leases, counts, strict=True)]
    cell.report(link.SumStored(cell.create_blob(), updates))
    return leases


def train(cell, boxes, first_sample_count=1):
    return store_updates(cell, [cell.grant(box) for box in boxes], first_sample_count)


def seal_round(cells):
    cells.exchange()
    cells.advance(60)
    return cells.collect_parts()


def publish_mixed_round():
    """Return the order and the job of a round with two base versions, and one small part."""
    cells = create_cells(optimizer=OptimizerSpec("fedavgm"), encoding="quantized")
    late_leases = [cells.first.grant(box) for box in list_boxes(cells.first)[:10]]
    cells.root.train("a")
    cells.publish()
    store_updates(cells.first, late_leases)
    train(cells.first, list_boxes(cells.first)[10:])
    cells.second.train("gh")
    train(cells.root, list_boxes(cells.root))
    cells.root.get_job().may_have_statistics = True
    sealed = seal_round(cells)
    order = create_aggregation(cells.root.state, cells.root.get_job(), sealed)
    cells.aggregate()
    return order, cells.root.get_job(), cells.root.state.tasks["task"].versions[-1]


def test_version_is_the_same_as_with_unpacked_entries(monkeypatch):
    order, job, version = publish_mixed_round()
    monkeypatch.setattr(packed_parts, "MIN_PACKED_ENTRY_COUNT", math.inf)
    expected_order, expected_job, expected_version = publish_mixed_round()

    assert (len(order.packed_entries), len(expected_order.packed_entries)) == (1, 0)
    manifest, expected_manifest = (
        msgspec.json.decode(encode_manifests(x)[0]) for x in (order, expected_order)
    )
    for item in (manifest, expected_manifest):
        item["updates"].sort(key=lambda update: update["lease"])
    assert manifest == expected_manifest
    assert len(manifest["updates"]) == version.update_count == 2 * BOX_COUNT + 2
    assert replace(version, recent_staleness=0) == replace(expected_version, recent_staleness=0)
    assert order.statistics.base_weights == pytest.approx(expected_order.statistics.base_weights)
    assert order.optimizer.learning_rate == pytest.approx(expected_order.optimizer.learning_rate)
    assert job.recent_staleness == pytest.approx(expected_job.recent_staleness)
    assert job.recent_staleness > 0
    rounds, expected_rounds = job.quantized_rounds, expected_job.quantized_rounds
    assert rounds.mean_weight == expected_rounds.mean_weight
    assert rounds.update_count == pytest.approx(expected_rounds.update_count, rel=0.02)


def test_root_unpacks_no_entry_and_logs_few_bytes_for_each(monkeypatch):
    monkeypatch.setattr("support.scenario.validate_state", lambda state: None)  # It unpacks them.
    box_count = 500
    cells = create_cells(box_count)
    for cell in cells.cells[1:]:
        train(cell, list_boxes(cell, box_count))
    monkeypatch.setattr(packed_parts, "unpack_entries", None)
    cells.exchange()
    cells.advance(60, cells.second)
    cells.second.links.receive(0, cells.root.links.take_frames()[2])
    [message] = cells.second.state.peers[0].outbox

    sealed = cells.collect_parts()
    order = create_aggregation(cells.root.state, cells.root.get_job(), sealed)
    cells.root.report(cells.root.create_aggregation_report())

    assert len(message) < 5 * box_count
    assert len(msgspec.msgpack.encode(order)) < 2 * 5 * box_count
    assert cells.root.state.tasks["task"].versions[-1].update_count == 2 * box_count


def test_minimum_that_no_part_meets_alone_counts_every_box():
    cells = create_cells(min_updates=2 * BOX_COUNT)
    leases = [lease for cell in cells.cells[1:] for lease in train(cell, list_boxes(cell))]

    assert seal_round(cells).box_count == 2 * BOX_COUNT
    assert cells.aggregate() == sorted(leases)


def test_round_is_reopened_if_its_packed_part_lacks_a_raised_minimum():
    cells = create_cells(min_updates=BOX_COUNT + 2)
    cells.second.declare("g", privacy=PrivacyRules(min_boxes=BOX_COUNT + 2))
    leases = train(cells.first, list_boxes(cells.first))
    cells.exchange()
    cells.advance(60)
    cells.root.apply(commands.UpdateTask("task", {"min_updates": 1}))
    assert cells.root.get_job().sealed_round is not None
    leases += cells.second.train("g")

    assert cells.collect_parts() is None
    leases += cells.second.train("h")
    assert cells.publish() == sorted(leases)


def test_dominant_box_is_found_in_a_packed_part():
    cells = create_cells(max_sample_count=10_000)
    boxes = list_boxes(cells.first)
    train(cells.first, boxes, first_sample_count=10_000)

    cells.publish()

    assert cells.root.state.tasks["task"].dominant_box.box == boxes[0]


def test_recovery_lists_the_leases_of_a_lost_packed_part():
    cells = create_cells()
    kept_leases = cells.root.train("a") + train(cells.second, list_boxes(cells.second))
    lost_leases = train(cells.first, list_boxes(cells.first))
    assert len(seal_round(cells).packed_parts) == 2
    [item] = cells.first.get_job().sealed_round.sums
    cells.first.apply(commands.SetUnreadableBlobs([item.blob_id], []))
    cells.advance(2)

    [group] = plan_recovery(cells.root.state, cells.root.state.tasks["task"])
    assert sorted(group.lost_leases) == sorted(lost_leases)
    cells.apply(commands.RecoverTask("task"))
    assert cells.publish() == sorted(kept_leases)
