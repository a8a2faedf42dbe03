"""The orders for repairs, and the work of planning them with a long backlog of missing copies."""

from collections import Counter
from unittest import mock

from support.leader import MODEL_ID, Leader

from lomara.core.blobs import add_blob, reconcile_copies
from lomara.leadership import repair
from lomara.leadership.repair import COPY_TIMEOUT_SECONDS, MAX_COPY_COUNT
from lomara.protocol import link
from lomara.protocol.values import Blob


def test_planning_stops_when_every_node_has_its_limit_of_copies(monkeypatch):
    leader, get_creation_time = Leader(), mock.Mock(return_value=0)
    monkeypatch.setattr(repair, "_get_creation_time", get_creation_time)
    for index in range(30 * MAX_COPY_COUNT):
        add_blob(leader.controller.state, Blob(f"0-{index}", "digest", 1000, ["abc"[index % 3]]))

    deliveries = leader.collect_deliveries(link.CopyBlob, 5)

    assert Counter(node for node, _ in deliveries) == dict.fromkeys("abc", MAX_COPY_COUNT)
    assert len(deliveries) <= get_creation_time.call_count < 2 * len(deliveries)


def test_repeated_orders_go_to_one_worker_and_request_progress_reports():
    """Transfers of one blob by several workers would share a slow link."""
    leader = Leader()
    controller, sessions = leader.controller, {"b/0": leader.sessions["b"]}
    for name in ("a/0", "a/1", "a/2", "a/3"):
        info = link.WorkerInfo(name, "a", "", "", "", 10**9)
        sessions[name] = controller.connect(link.LinkHello(info, None, 0.0))
    controller.disconnect(controller.state.workers["c/0"].info)
    reconcile_copies(controller.state, "a", lost=[MODEL_ID], found=[])

    deliveries = []
    for sequence in range(1, round(20 * COPY_TIMEOUT_SECONDS)):
        controller.advance(sequence / 4)
        for name, session in sessions.items():
            inventory = link.Inventory(controller.state.time, [MODEL_ID] if name == "b/0" else [])
            controller.receive(name, session, link.ReportFrame(sequence, [inventory], None))
        controller.plan()
        for name, orders in controller.take_output()[1].items():
            deliveries += [(name, order) for order in orders if isinstance(order, link.CopyBlob)]

    assert len(deliveries) >= 4
    assert len({name for name, _ in deliveries}) == 1
    for _, order in deliveries:
        assert order.progress_seconds is not None
        assert order.progress_seconds <= COPY_TIMEOUT_SECONDS / 2


def test_latest_model_is_copied_before_newer_blobs_that_no_version_needs():
    leader = Leader()
    reconcile_copies(leader.controller.state, "b", lost=[MODEL_ID], found=[])
    for blob_id in ("0-older", "0-newer"):
        add_blob(leader.controller.state, Blob(blob_id, "digest", 1000, ["a"]))

    orders = leader.collect_orders(link.CopyBlob, 5)

    assert len(orders) == 3
    blob_ids = [order.blob.id for order in orders]
    assert blob_ids.index(MODEL_ID) < blob_ids.index("0-older")
