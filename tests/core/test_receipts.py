"""An acknowledged lease never gets an answer that means "in no round"."""

import random

import pytest
from support.scenario import WORKER, Scenario

from lomara.core import commands
from lomara.core.boxes import receipts
from lomara.core.cluster.restore import start_history
from lomara.core.leases.lifecycle import get_answer
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.protocol import link
from lomara.protocol.box import Receipt, Rejection, Release


@pytest.fixture
def scenario():
    scenario = Scenario()
    scenario.submit()
    return scenario


def publish_lease(scenario):
    lease = scenario.grant("a")
    scenario.upload(lease)
    assert scenario.publish() == [lease]
    return lease


def fail_leases(scenario, count):
    leases = []
    for _ in range(count):
        leases.append(scenario.grant("a"))
        scenario.report(link.BoxSent(Release(leases[-1], "failed", "KeyError")))
    return leases


def is_rejected(state, lease):
    answer = get_answer(state, lease)
    return isinstance(answer, Rejection) and not answer.is_forgotten


def test_receipt_outlasts_any_number_of_failed_leases(scenario):
    lease = publish_lease(scenario)
    failed = fail_leases(scenario, 500)

    state, _ = decode_snapshot(encode_snapshot(scenario.state, b""))

    assert get_answer(state, lease) == Receipt(lease)
    assert all(is_rejected(state, other) for other in failed)


@pytest.mark.parametrize("is_uploaded", [True, False])
def test_lease_that_stays_open_during_the_failures_keeps_its_answer(scenario, is_uploaded):
    scenario.submit("slow")
    lease = scenario.grant("a", "slow")
    fail_leases(scenario, 100)
    if is_uploaded:
        scenario.upload(lease)
    else:
        scenario.report(link.BoxSent(Release(lease, "failed")))

    assert (get_answer(scenario.state, lease) == Receipt(lease)) == is_uploaded


def test_receipt_outlasts_the_record_of_its_box(scenario):
    lease, (failed,) = publish_lease(scenario), fail_leases(scenario, 1)
    scenario.report(link.BoxLeft("a", 1, 0.0))
    scenario.apply(commands.RemoveBoxes(["a"]))
    assert "a" not in scenario.state.boxes
    scenario.join("a", uploaded=[lease])

    assert get_answer(scenario.state, lease) == Receipt(lease)
    assert is_rejected(scenario.state, failed)


def test_no_answer_is_wrong_once_the_bounded_record_is_full(scenario):
    generator, state, published, failed = random.Random(0), scenario.state, [], []
    for _ in range(150):
        published.append(publish_lease(scenario))
        failed += fail_leases(scenario, generator.randrange(4))

    assert not any(is_rejected(state, lease) for lease in published)
    assert not any(get_answer(state, lease) == Receipt(lease) for lease in failed)
    assert get_answer(state, published[0]).is_forgotten
    assert len(state.receipt_archives["a"].ranges) == 16


@pytest.mark.parametrize("history_ids", [(2_000_000, 3_000_000), (3_000_000, 2_000_000)])
def test_later_history_turns_no_forgotten_receipt_into_a_rejection(
    scenario, history_ids, monkeypatch
):
    monkeypatch.setattr(receipts, "REJECTION_HISTORY_LENGTH", 2)
    monkeypatch.setattr(receipts, "MAX_ARCHIVED_RANGE_COUNT", 2)
    worker, published = scenario.state.workers[WORKER].info, []
    for history_id in (*history_ids, 4_000_000):
        for _ in range(8):
            published.append(publish_lease(scenario))
            fail_leases(scenario, 1)
        start_history(scenario.context, history_id)
        scenario.apply(commands.StartSession(worker, "session"))
        scenario.join("a")

    state, _ = decode_snapshot(encode_snapshot(scenario.state, b""))

    assert not any(is_rejected(state, lease) for lease in published)
