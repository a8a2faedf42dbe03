"""The root's actions and answers while another cell has not heard from it, or the reverse."""

import asyncio
import copy
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
from support.cells import Cells

from lomara.client.client import _has_ended
from lomara.coordinator.api import routes
from lomara.coordinator.api.calls import Call, Envelope
from lomara.coordinator.api.operations import recovery, tasks
from lomara.coordinator.api.operations.cells import get_site_cell
from lomara.coordinator.cells import gathering
from lomara.coordinator.cells.task_counts import count_cell_task
from lomara.core import commands
from lomara.leadership.controller import Controller
from lomara.protocol import link
from lomara.protocol.box import Release
from lomara.protocol.errors import LomaraError
from lomara.protocol.recovery_api import TaskRecovery
from lomara.security.identity import Identity

OPERATOR = Identity("operator", "operator")
ACCEPT_LOSS = b'{"accept_data_loss": true}'


@pytest.fixture
def cells():
    return Cells()


def create_call(cell, body=b"null", answers=()):
    """The controller gets a copy of the state, because it would not observe later commands."""
    controller = Controller(copy.deepcopy(cell.state))
    controller.cells = cell.links
    parameters = {"task": "task", "site": "site1"}
    return Call(controller, None, Envelope("", OPERATOR, parameters, body, cell_answers=answers))


def read_task(cells):
    answers = (msgspec.json.encode(count_cell_task(create_call(x))) for x in cells.cells[1:])
    detail = tasks.get_task(create_call(cells.root, answers=tuple(answers)))
    return msgspec.json.decode(msgspec.json.encode(detail), type=type(detail))


@pytest.fixture
def waiter(cells, monkeypatch):
    monkeypatch.setattr(gathering, "ACKNOWLEDGMENT_TIMEOUT_SECONDS", 0)
    controller = SimpleNamespace(state=cells.root.state, cells=cells.root.links)
    return gathering.CellWaiter(mock.Mock(controller=controller))


async def test_only_the_roots_own_actions_succeed_without_a_cell(cells, waiter):
    cells.submit()
    cells.root.apply(commands.ChangeTask("task", "pause"))
    cells.exchange(cells.second)
    names = [action.__name__ for action in routes._ACTIONS]

    waits = (waiter.wait_for_commits(Envelope(name, OPERATOR), b'{"key": 1}') for name in names)
    errors = dict(zip(names, await asyncio.gather(*waits, return_exceptions=True), strict=True))

    assert " ".join(sorted(name for name, error in errors.items() if error is None)) == (
        "create_site_token create_snapshot create_user create_user_token delete_site_tokens "
        "enrol_box enrol_user fork_task pin_version push_bundle renew_certificate set_quota "
        "submit_task"
    )
    assert {error.code for error in errors.values() if error} == {"unavailable"}
    assert "pending: the root has committed it, but the cells [2]" in errors["pause_task"].message
    assert errors["recover_task"].message.endswith('Its loss: {"key": 1}')


async def test_repeated_action_does_not_wait_for_later_changes(cells, waiter):
    cells.submit()
    cells.root.apply(commands.ChangeTask("task", "pause"))
    envelope = Envelope("pause_task", OPERATOR, request_id="request")
    with pytest.raises(LomaraError, match="pending"):
        await waiter.wait_for_commits(envelope, b"{}")
    cells.exchange()
    cells.root.submit("later")

    await waiter.wait_for_commits(envelope, b"{}")


def test_move_ends_only_when_the_target_has_committed_it(cells):
    cells.root.apply(commands.AssignSite("site1", 2))
    cells.exchange(cells.second)
    assert cells.root.state.get_site_cell("site1") == 2

    assert get_site_cell(create_call(cells.root)).target_cell == 2
    cells.exchange()
    assert get_site_cell(create_call(cells.root)).target_cell is None


@pytest.mark.parametrize(("boxes", "has_ended"), [("def", False), ("de", True)])
def test_cancelled_task_counts_receipts_that_are_in_no_report(cells, boxes, has_ended):
    cells.submit(min_updates=3)
    leases = [cells.first.grant(box) for box in boxes]
    for lease in leases:
        cells.first.report(link.BoxSent(Release(lease, "uploaded")))
    cells.apply(commands.ChangeTask("task", "cancel"))
    for lease in leases:
        cells.first.store_sum(lease)

    detail = read_task(cells)

    assert (detail.open_round.box_count, _has_ended(detail)) == (len(boxes), has_ended)


@pytest.mark.parametrize("cluster_version", [4, 5])
def test_pending_updates_are_counted_once_whether_or_not_their_part_has_arrived(
    cells, cluster_version
):
    cells.submit()
    for cell, boxes in zip(cells.cells, ("a", "d", "gh"), strict=True):
        cell.train(boxes)
    cells.advance(60)
    assert cells.root.get_job().sealed_round.awaited_cells == (2,)  # It has two sums.
    cells.first.train("e")
    cells.first.state.cluster_version = cluster_version

    detail = read_task(cells)

    assert (detail.pending_count, detail.open_round.update_count) == (5, 1)
    has_leases = bool(count_cell_task(create_call(cells.first)).counts.pending_leases)
    assert has_leases == (cluster_version == 4)


def test_task_is_not_reported_as_cancelled_while_a_cell_may_lease_it(cells):
    cells.submit()
    cells.root.apply(commands.ChangeTask("task", "cancel"))
    cells.exchange(cells.first)

    with pytest.raises(LomaraError, match="may still publish"):
        read_task(cells)
    assert tasks.get_task(create_call(cells.root, b'{"root_only": true}')).status == "cancelled"
    cells.exchange()
    assert _has_ended(read_task(cells))


@pytest.mark.parametrize("is_stored", [False, True])
def test_best_of_a_cancelled_task_is_undecided_while_another_cell_may_cause_a_version(
    cells, is_stored
):
    cells.submit(min_updates=1, best_metric="loss")
    lease = cells.first.grant("d")
    cells.first.report(link.BoxSent(Release(lease, "uploaded")))
    cells.apply(commands.ChangeTask("task", "cancel"))
    if is_stored:
        cells.first.store_sum(lease)
    assert read_task(cells).undecided_versions == [1]

    if not is_stored:
        cells.first.store_sum(lease)
    cells.publish()
    assert read_task(cells).undecided_versions == []


def test_best_of_a_cancelled_task_is_undecided_until_every_cell_has_reported(cells):
    cells.submit(min_updates=1, best_metric="loss")
    cells.first.train("d")
    cells.root.apply(commands.ChangeTask("task", "cancel"))

    detail = tasks.get_task(create_call(cells.root, b'{"root_only": true}'))

    assert detail.undecided_versions == [1]
    cells.publish()
    assert cells.list_versions() == [1, 1, 1]


def test_best_of_an_idle_cancelled_task_is_final_after_the_reports(cells):
    cells.submit(best_metric="loss")
    cells.apply(commands.ChangeTask("task", "cancel"))

    assert read_task(cells).undecided_versions == []


def lose_latest_model(cells):
    """Return two running leases of another cell, whose base version is still readable."""
    info = link.WorkerInfo("node1/0", "node1", "", "", "", 10**9)
    cells.root.apply(commands.StartSession(info, "session"))  # A recovery needs copy_count nodes.
    cells.submit(max_staleness=2)
    leases = [cells.first.grant(box) for box in "de"]
    cells.root.train("a")
    cells.publish()
    cells.apply(commands.SetUnreadableBlobs([cells.root.get_job().model_id], []))
    return leases


def run_recovery(cells):
    """Return its lost leases. The cells hear of nothing that the action does not wait for."""
    while True:
        change = recovery.recover_task(create_call(cells.root, ACCEPT_LOSS))
        for command in change.commands:
            cells.root.apply(command)
        if isinstance(change.response, TaskRecovery):
            return change.response.losses[0].lost_leases
        cells.exchange()


def test_rollback_lists_every_receipt_that_it_discards(cells):
    unreported, running = lose_latest_model(cells)
    assert cells.first.upload(unreported).acknowledged == [unreported]

    assert run_recovery(cells) == [unreported]
    assert cells.first.upload(running).acknowledged == []
    cells.exchange()
    assert cells.list_versions() == [2, 2, 2]


def test_rollback_is_prepared_again_if_the_model_has_returned_meanwhile(cells):
    lose_latest_model(cells)
    model_id = cells.root.get_job().model_id
    cells.apply(*recovery.recover_task(create_call(cells.root, ACCEPT_LOSS)).commands)
    cells.apply(commands.SetUnreadableBlobs([], [model_id]))
    lease = cells.second.grant("g")
    cells.apply(commands.SetUnreadableBlobs([model_id], []))
    assert cells.second.upload(lease).acknowledged == [lease]

    assert run_recovery(cells) == [lease]


def test_rollback_at_cluster_version_4_waits_for_the_leases_of_other_cells(cells):
    leases = lose_latest_model(cells)
    cells.root.state.cluster_version = 4
    for lease in leases:
        with pytest.raises(LomaraError, match="may still acknowledge"):
            run_recovery(cells)
        cells.first.upload(lease)
    cells.advance(1)

    assert run_recovery(cells) == leases


def test_rollback_at_cluster_version_4_waits_for_the_lease_of_an_offline_box(cells):
    offline, uploaded = lose_latest_model(cells)
    cells.root.state.cluster_version = 4
    cells.first.upload(uploaded)
    cells.first.report(link.BoxLeft("d", 1, 0.0))
    cells.advance(1)

    with pytest.raises(LomaraError, match="may still acknowledge"):
        run_recovery(cells)
    cells.first.join("d", uploaded=[offline], connection=2)
    assert cells.first.store_sum(offline).acknowledged == [offline]
    cells.advance(1)
    assert run_recovery(cells) == [uploaded, offline]


def test_recovery_of_an_earlier_version_counts_the_kept_updates_of_every_cell(cells):
    info = link.WorkerInfo("node1/0", "node1", "", "", "", 10**9)
    cells.root.apply(commands.StartSession(info, "session"))
    cells.submit(max_staleness=2)
    lost_id, stale_lease = cells.root.get_job().model_id, cells.first.grant("d")
    cells.root.train("a")
    cells.publish()
    cells.first.upload(stale_lease)
    kept = [stale_lease, *cells.root.train("b"), *cells.first.train("d"), *cells.second.train("g")]
    cells.apply(commands.SetUnreadableBlobs([lost_id], []))
    cells.advance(1)

    [loss] = recovery.preview_recovery(create_call(cells.root)).losses

    assert (loss.lost_earlier_versions, loss.kept_update_count) == ([0], 4)
    cells.apply(commands.RecoverTask("task"))
    assert cells.publish() == sorted(kept)


def test_recovery_is_not_previewed_from_the_reports_of_an_unlinked_cell(cells):
    lose_latest_model(cells)
    cells.root.links.disconnect(1)

    with pytest.raises(LomaraError, match=r"the cells \[1\] have no link"):
        recovery.preview_recovery(create_call(cells.root))
