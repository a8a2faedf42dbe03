"""A merge family whose boxes are in several cells."""

import pytest
from support.cells import Cells
from support.scenario import FAMILY

from lomara.core import commands
from lomara.core.jobs.families import JOIN_SECONDS
from lomara.protocol import link
from lomara.protocol.box import Release


@pytest.fixture
def cells():
    cells = Cells()
    for name in "xy":
        cells.submit(name, min_updates=2, **FAMILY)
    cells.root.compose("x")
    cells.advance(JOIN_SECONDS)
    return cells


def store_update(cell, box, **keys):
    lease = cell.grant(box, "x")
    cell.report(link.BoxSent(Release(lease, "uploaded")))
    cell.report(link.SumStored(cell.create_blob(), [link.Update(lease, 10, 10, 1.0, {}, **keys)]))
    return lease


def test_other_cells_train_a_family_only_once_no_member_can_join():
    cells = Cells()
    cells.submit("x", **FAMILY)
    assert [cell.get_job("x").demand for cell in cells.cells] == ["train", "none", "none"]
    cells.submit("y", **FAMILY)
    cells.root.compose("x")

    cells.advance(JOIN_SECONDS)
    cells.submit("z", **FAMILY)

    assert [sorted(cell.state.jobs) for cell in cells.cells] == [["x+y", "z"]] * 3
    assert cells.first.get_job("x").demand == "train"


def test_affinity_is_the_mean_over_all_cells(cells):
    store_update(cells.first, "d", affinity=[[1.0, 0.2], [0.0, 1.0]])
    store_update(cells.second, "g", affinity=[[1.0, 0.4], [0.5, 1.0]])

    cells.publish("x")

    [summary] = cells.root.get_job("x").summaries
    assert summary.affinity == [[1.0, pytest.approx(0.3)], [0.25, 1.0]]


@pytest.mark.parametrize("step", ["open", "sealed", "part in flight", "parts added"])
def test_each_group_of_a_split_publishes_every_update_once(cells, step):
    leases = cells.first.train("de", "x") + cells.second.train("g", "x")
    cells.advance(1 if step == "open" else 60)
    if step == "part in flight":
        cells.first.compact_parts()
    elif step == "parts added":
        cells.collect_parts("x")

    cells.apply(commands.SplitJob([["x"], ["y"]]))
    for name in "xy":
        if cells.root.get_job(name).model_id is None:
            cells.root.compose(name)
    cells.advance(60 if step == "open" else 1)

    assert [cells.aggregate(name) for name in "xy"] == [leases, leases]
    assert cells.first.state.blobs == cells.second.state.blobs == {}


def test_deleted_member_leaves_the_updates_to_the_other(cells):
    leases, running = cells.first.train("d", "x"), cells.second.grant("g", "x")

    for action in ("cancel", "delete"):
        cells.root.apply(commands.ChangeTask("y", action))
    cells.exchange()
    cells.second.upload(running)

    assert cells.publish("x") == [*leases, running]


def test_member_needs_its_own_minimum_of_boxes_with_samples(cells):
    leases = [store_update(cells.first, box) for box in "de"]
    cells.publish("x")
    empty = {"y": link.MemberWeight(0, 0.0)}
    leases = [store_update(cells.first, "f", members=empty), store_update(cells.second, "g")]

    cells.advance(60)
    assert cells.root.get_job("x").sealed_round is None
    leases.append(store_update(cells.second, "h"))

    assert cells.aggregate("x") == leases
